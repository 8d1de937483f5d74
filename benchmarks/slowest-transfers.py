#!/usr/bin/env python3
"""Runs workloads/fleet-ROW.json alternately on several installations, and prints one line per run.

An installation is a directory with bin/fencelog and benchmarks/run-fencelog.sh, such as a checkout.
"""

import argparse
import json
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent.parent / "workloads"
PROXY_ACTIONS = {"isolate", "delay", "drop"}

Result = dict[str, Any]


def select_samples(result: Result, key: str, start_second: float, end_second: float) -> list[float]:
    """Returns `key` of each timeline sample whose second lies wholly between the two times."""
    return [sample[key] for sample in result["timeline"] if start_second <= sample["second"] <= end_second - 1]


def get_fault_seconds(result: Result) -> tuple[int, int]:
    """Returns the second in which the first fault began, and that in which the last one ended."""
    faults = result["faults"]
    return int(min(fault["startSecond"] for fault in faults)), int(max(fault["endSecond"] for fault in faults))


def compute_healthy_p99(result: Result) -> float:
    return statistics.median(select_samples(result, "p99Ms", result["warmupSeconds"], get_fault_seconds(result)[0]))


def format_percentiles(result: Result) -> str:
    return f"p99Ms={result['p99Ms']} p999Ms={result['p999Ms']} maxMs={result['maxMs']}"


def format_longest_waits(result: Result) -> str:
    start_second, end_second = get_fault_seconds(result)
    failure_ms = max(select_samples(result, "maxMs", start_second, end_second))
    return_ms = max(select_samples(result, "maxMs", end_second, float("inf")))
    return f"failureMaxMs={failure_ms} returnMaxMs={return_ms}"


def format_p99_during_fault(result: Result) -> str:
    start_second, end_second = get_fault_seconds(result)
    samples = select_samples(result, "p99Ms", start_second + 1, end_second)
    return (
        f"healthyP99Ms={compute_healthy_p99(result):.2f} medianP99Ms={statistics.median(samples):.2f} "
        f"worstP99Ms={max(samples)} {format_longest_waits(result)}"
    )


def format_recovery(result: Result) -> str:
    """Reports the seconds after the fault until the first one with commits and at most twice the healthy p99."""
    samples = select_samples(result, "p99Ms", get_fault_seconds(result)[1], float("inf"))
    limit_ms = 2 * compute_healthy_p99(result)
    seconds = next((index for index, p99_ms in enumerate(samples) if 0 < p99_ms <= limit_ms), None)
    return f"secondsUntilNormal={seconds} maxMs={result['maxMs']} maxWriteStallMs={result['check']['maxWriteStallMs']}"


def format_p99_after_fault(result: Result) -> str:
    end_second = get_fault_seconds(result)[1]
    samples = select_samples(result, "p99Ms", end_second, end_second + 15)
    return f"medianP99Ms={statistics.median(samples):.2f} worstP99Ms={max(samples)}"


FORMATTERS: dict[str, Callable[[Result], str]] = {
    "healthy": format_percentiles,
    "kill": format_longest_waits,
    "pause": format_longest_waits,
    "isolate": format_longest_waits,
    "slow-links": format_p99_during_fault,
    "lossy-links": format_p99_during_fault,
    "slow-disk": format_p99_during_fault,
    "slow-cpu": format_p99_during_fault,
    "pause-and-isolate": format_p99_during_fault,
    "no-majority": format_recovery,
    "power-loss": format_recovery,
    "catch-up": format_p99_after_fault,
}


def run_workload(installation: Path, workload: dict[str, Any]) -> Result:
    command = [str(installation / "benchmarks" / "run-fencelog.sh"), json.dumps(workload)]
    if any(fault["action"] in PROXY_ACTIONS for fault in workload.get("faults", [])):
        command.append("--proxy")
    # Exit code 1 with a result means violations or unsettled transfers, which the caller reports.
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if '"timeline"' not in process.stdout:
        sys.exit(f"{workload['name']} failed on {installation}:\n{process.stdout}{process.stderr}")
    result: Result = json.loads(process.stdout)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="+", choices=FORMATTERS)
    parser.add_argument("--installation", type=Path, action="append", required=True, help="may be repeated")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--override", type=json.loads, default={}, help="workload keys to replace, as a JSON object")
    parser.add_argument("--results", type=Path, help="appends each full result to this file, as a line of JSON")
    arguments = parser.parse_args()
    failure_count = 0
    for row in arguments.rows:
        workload = json.loads((WORKLOAD_DIRECTORY / f"fleet-{row}.json").read_text()) | arguments.override
        for installation in arguments.installation * arguments.repeats:
            result = run_workload(installation, workload)
            if arguments.results:
                with arguments.results.open("a") as output:
                    print(json.dumps({"installation": str(installation), **result}), file=output)
            failure_count += result["violations"] + result["unsettled"]
            counts = " ".join(f"{key}={result[key]}" for key in ("elections", "refused", "unsettled", "violations"))
            print(row, installation.resolve().name, FORMATTERS[row](result), counts, flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
