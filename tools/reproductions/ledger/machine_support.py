"""Builds a state machine's jar, and encodes its HTTP calls."""
import base64
import struct
import subprocess
from pathlib import Path


def build_machine_jar(class_name, output_directory):
    source = Path(__file__).resolve().parent / f"{class_name}.java"
    class_directory = output_directory / "classes"
    subprocess.run(["bin/fencelog", "--version"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["javac", "--release", "17", "-cp", "cli/target/runtime/*", "-d", class_directory, source], check=True)
    subprocess.run(["jar", "cf", output_directory / "machine.jar", "-C", class_directory, "."], check=True)


def encode_longs(*values):
    return base64.b64encode(struct.pack(f">{len(values)}q", *values)).decode()


def decode_longs(text):
    data = base64.b64decode(text)
    return struct.unpack(f">{len(data) // 8}q", data)
