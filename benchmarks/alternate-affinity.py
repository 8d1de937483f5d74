#!/usr/bin/env python3
"""Runs saturation.py, and changes the processors of all threads every 3 s. Needs 32 processors and -Dfencelog.disableAffinity=true."""

import json
import os
import statistics
import sys
import time
from pathlib import Path

import saturation

ALL = range(32)
LAYOUTS = {
    "free": dict.fromkeys(["loop", "io", "wal", "apply", "bench", "other"], ALL),
    "sets": {"loop": range(8, 28), "io": range(8, 28), "bench": range(8, 28), "wal": range(28, 32), "apply": ALL, "other": range(8)},
    "apply-set": {"loop": range(6, 21), "io": range(6, 21), "bench": range(6, 21), "wal": range(30, 32), "apply": range(21, 30), "other": range(6)},
    "loop-set": {"loop": range(5), **dict.fromkeys(["io", "wal", "apply", "bench", "other"], range(5, 32))},
    "all-sets": {"loop": range(5), "io": range(5, 10), "wal": range(10, 12), "apply": range(12, 20), "bench": range(20, 27), "other": range(27, 32)},
}
KINDS = {"loop-": "loop", "io-": "io", "wal-": "wal", "apply-": "apply", "fencelog-c": "bench", "bench-send": "bench"}


def alternate_layouts(arguments, bench_id, directory, lines):
    process_ids = [bench_id] + [int(file.read_text().split()[0]) for file in directory.glob("cluster/node-*/pid")]
    start_seconds = time.time()
    for phase in range(int(arguments.steps[0].split(":")[1]) // 3):
        layout = list(LAYOUTS.values())[phase % len(LAYOUTS)]
        for process_id in process_ids:
            for task in Path("/proc").glob(f"{process_id}/task/*"):
                try:
                    name = (task / "comm").read_text()
                    kind = next((kind for prefix, kind in KINDS.items() if name.startswith(prefix)), "other")
                    os.sched_setaffinity(int(task.name), layout[kind])
                except OSError:
                    pass
        time.sleep(max(0, start_seconds + 3 * (phase + 1) - time.time()))


saturation.observe_load = alternate_layouts
saturation.main()
arguments = saturation.parse_arguments()
samples = json.loads((arguments.output / "result.json").read_text())["timeline"][arguments.warmup:]
for index, name in enumerate(LAYOUTS):
    selected = [sample for second, sample in enumerate(samples) if second % 3 and second // 3 % len(LAYOUTS) == index]
    print(name, *(f"{key}={statistics.median(sample[key] for sample in selected):.1f}" for key in ["p50Ms", "p99Ms"]))
sys.exit(0)
