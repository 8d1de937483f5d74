#!/usr/bin/env python3
"""Runs a command that restarts nodes of a local cluster, and prints where the time of each restart went.

Usage: restart-timeline.py DIRECTORY COMMAND...

DIRECTORY is the --temp-dir of `fencelog chaos`, or the --directory of targets.py. Linux only.
Phases are seconds from the launch to their first and last log line. Processor seconds cover the command and all nodes.
"""

import collections
import datetime
import os
import pathlib
import re
import subprocess
import sys
import time

SAMPLE_INTERVAL_SECONDS = 0.25
REPORTED_SECONDS = 6
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PHASES = {
    "jvm": "on the PEER port",
    "wal": "has read its write-ahead log",
    "loaded": "started in",
    "recovered": ": recovered ",
    "elected": "leading after an election",
}
THREAD_GROUPS = {"C1": "C1", "C2": "C2", "load": "recovery", "loop": "loop|apply", "gc": "Shenandoah|VM ", "start": "java|start", "io": "io-"}


def find_clients(pid):
    """Returns the IDs of the `fencelog` commands among a process and its children."""
    try:
        children = pathlib.Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [child for child in [pid, *children] if b"io.fencelog.cli.Main" in pathlib.Path(f"/proc/{child}/cmdline").read_bytes()]
    except OSError:
        return []


def sample_threads(pid, process_group, thread_ticks):
    """Updates the group and the processor time of each thread of a process. Ended threads keep their last values."""
    try:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            name, fields = pathlib.Path(f"/proc/{pid}/task/{thread_id}/stat").read_text().split("(", 1)[1].rsplit(")", 1)
            group = next((group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name)), "other")
            if process_group:
                group = f"{process_group}-gc" if group == "gc" else process_group
            thread_ticks[thread_id] = (group, sum(map(int, fields.split()[11:13])))
    except OSError:
        pass


def record_run(directory, command):
    """Returns the exit status, the launch times, the processor time samples and the nodes' log lines."""
    process = subprocess.Popen(command)
    launch_times, log_files, thread_ticks, samples = {}, {}, {}, []
    while process.poll() is None:
        for pid in find_clients(process.pid):
            sample_threads(pid, "client", thread_ticks)
        for pid_file in [*directory.glob("*/*/pid"), *directory.glob("*/cluster/*/pid")]:
            try:
                pid = int(pid_file.read_text())
                is_node = pid_file.parent.name != "proxy"
                if is_node:
                    launch_times.setdefault(pid, pid_file.stat().st_mtime)
                if is_node and pid_file not in log_files:
                    log_files[pid_file] = pid_file.with_name("server.log").open()
            except (OSError, ValueError):
                continue
            sample_threads(pid, None if is_node else "proxy", thread_ticks)
        totals = collections.Counter()
        for group, ticks in thread_ticks.values():
            totals[group] += ticks / TICKS_PER_SECOND
        samples.append((time.time(), totals))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    lines = [line for log_file in log_files.values() for line in log_file if re.match(r"\d{4}-\S+Z ", line)]
    return process.returncode, sorted(launch_times.values()), samples, lines


def print_restart(launch_times, samples, lines):
    """Prints the phases of nodes that were launched together, and the processor time in each second."""
    start = launch_times[0]
    phases = []
    for phase, text in PHASES.items():
        stamps = (line.split()[0].replace("Z", "+00:00") for line in lines if text in line)
        delays = [datetime.datetime.fromisoformat(stamp).timestamp() - start for stamp in stamps]
        delays = [delay for delay in delays if 0 <= delay < 1.5 * REPORTED_SECONDS]
        if delays:
            phases.append(f"{phase} {min(delays):.2f}-{max(delays):.2f} ({len(delays)})")
    print(f"{len(launch_times)} nodes at {start - samples[0][0]:.0f} s:", ", ".join(phases))
    totals = [min(samples, key=lambda sample: abs(sample[0] - start - second))[1] for second in range(REPORTED_SECONDS + 1)]
    rows = (
        group + " " + " ".join(f"{after[group] - before[group]:.1f}" for before, after in zip(totals, totals[1:]))
        for group in sorted(totals[-1])
    )
    print("  processor seconds:", "; ".join(rows))


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    exit_status, launch_times, samples, lines = record_run(pathlib.Path(sys.argv[1]), sys.argv[2:])
    restarts = []
    for launch_time in launch_times:
        if not restarts or launch_time > restarts[-1][-1] + 1:
            restarts.append([])
        restarts[-1].append(launch_time)
    for restart in restarts:
        if restart[0] > samples[0][0] - SAMPLE_INTERVAL_SECONDS:
            print_restart(restart, samples, lines)
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
