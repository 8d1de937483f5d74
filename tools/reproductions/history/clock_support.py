"""Steps the wall clocks of a local cluster's nodes with clock_offset.c. Monotonic clocks are unchanged."""
import mmap
import os
import struct
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

_directory = tempfile.TemporaryDirectory(prefix="fencelog-clock-")
_library, _offset_file = Path(_directory.name, "clock_offset.so"), Path(_directory.name, "offsets")
_offset_file.write_bytes(bytes(4096))
_offsets = mmap.mmap(os.open(_offset_file, os.O_RDWR), 4096)
if subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", _library, Path(__file__).with_name("clock_offset.c")]).returncode:
    raise SystemExit(2)
os.environ.update(LD_PRELOAD=str(_library), CLOCK_OFFSET_FILE=str(_offset_file))


def set_clock_offset(nodes, offset_seconds):
    for node in nodes:
        struct.pack_into("<q", _offsets, 8 * node, offset_seconds)


def create_uuid7(age_seconds=0):
    millis = f"{int((time.time() - age_seconds) * 1000):012x}"
    return f"{millis[:8]}-{millis[8:]}-7000-8000-{uuid.uuid4().hex[-12:]}"
