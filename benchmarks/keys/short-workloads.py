#!/usr/bin/env python3
"""Writes short forms of the workloads, with and without keys, to the current directory as MODE-KIND.json."""

import json
from pathlib import Path

for mode, overload_rate in {"none": 1_400_000, "random": 800_000, "ordered": 900_000}.items():
    settings_by_kind = {
        "peak": {"durationSeconds": 24, "warmupSeconds": 9},
        "kill": {
            "durationSeconds": 8,
            "warmupSeconds": 3,
            "faults": [{"atSecond": 4, "action": "kill", "target": "leader:0", "durationSeconds": 4}],
        },
        "capacity": {
            "durationSeconds": 11,
            "warmupSeconds": 6,
            "readsPerWrite": 0,
            "rate": [{"atSecond": 0, "writesPerSecond": 150_000}, {"atSecond": 4, "writesPerSecond": overload_rate}],
        },
    }
    for kind, settings in settings_by_kind.items():
        name = f"{mode}-{kind}"
        keys = {"idempotencyKeys": mode, "duplicatesPerWrite": 0 if mode == "none" else 0.01}
        Path(f"{name}.json").write_text(json.dumps({"name": name, "accounts": 1_000_000, **keys, **settings}))
