#!/usr/bin/env python3
"""Times commits beside readers of trimmed and of retained records.

Usage: archived-reads.py RATE [CLUSTER_UP_OPTION...]

Runs keyed transfers at RATE with an archive in a directory, and trims four shards. Phases with no reader, with four HTTP readers of
those shards' trimmed records, and with four of their retained ones then alternate. For each kind, it prints the medians of each
second's commit latencies, and the processor time of node 1, which the readers use. FENCELOG selects another installation's command,
READER_PROCESSORS, such as 6,7, the readers' processors, and LIMITS the nodes' limits, such as "maxArchiveReadBytesPerSecond: 2000000".
"""
import collections
import http.client
import json
import multiprocessing
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FENCELOG = os.environ.get("FENCELOG", ROOT / "bin/fencelog")
SHARDS = range(4)
KINDS = ("none", "trimmed", "retained")
TRIM_SECOND = 14
FIRST_PHASE_SECOND = 30
PHASE_SECONDS = 4

# The first round compiles the readers' code, and is not reported.
ROUND_COUNT = 4


def run_command(*arguments):
    return subprocess.check_output([FENCELOG, *arguments, "--dir", "cluster"], text=True)


def fetch_page(connection, shard, query):
    connection.request("GET", f"/v1/shards/{shard}/records?{query}")
    response = connection.getresponse()
    body = response.read()
    if response.status != 200:
        raise RuntimeError(f"shard={shard} answered {query} with {body}")
    return body


def read_records(port, shard, first_offset, end_offset, deadline):
    """Reads the offsets from first_offset to end_offset repeatedly, and returns the number of records."""
    if "READER_PROCESSORS" in os.environ:
        os.sched_setaffinity(0, map(int, os.environ["READER_PROCESSORS"].split(",")))
    connection = http.client.HTTPConnection("127.0.0.1", port)
    offset, record_count = first_offset, 0
    while time.monotonic() < deadline:
        body = fetch_page(connection, shard, f"from={offset}&limit={min(1000, end_offset - offset)}")
        next_offset = int(re.search(rb'"nextOffset":(\d+)', body[-200:])[1])
        record_count += next_offset - offset
        offset = next_offset if next_offset < end_offset else first_offset
    return record_count


def read_thread_seconds():
    """Returns the processor time of node 1 for each kind of thread."""
    seconds = collections.Counter()
    for task in Path("/proc", Path("cluster/node-1/pid").read_text().strip(), "task").iterdir():
        try:
            name = re.sub(r"[-# \d]+$", "", (task / "comm").read_text().strip())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            pass  # The thread has ended.
    return seconds


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def trim_shard(port, shard):
    end_offset = json.loads(fetch_page(http.client.HTTPConnection("127.0.0.1", port), shard, "limit=1"))["endOffset"]
    output = run_command("trim", "--shard", str(shard), "--before", str(end_offset), "--yes")
    return int(re.search(r"trimOffset=(\d+)", output)[1])


def measure_phases(port, bench):
    while "funded" not in Path("bench.log").read_text():
        if bench.poll() is not None:
            sys.exit(Path("bench.log").read_text())
        time.sleep(0.05)
    start = time.monotonic()
    seconds, record_counts = collections.defaultdict(list), collections.Counter()
    thread_seconds = collections.defaultdict(collections.Counter)
    with multiprocessing.Pool(len(SHARDS)) as pool:
        sleep_until(start + TRIM_SECOND)
        trim_offsets = pool.starmap(trim_shard, [(port, shard) for shard in SHARDS])
        for index, kind in enumerate(KINDS * ROUND_COUNT):
            first_second = FIRST_PHASE_SECOND + index * PHASE_SECONDS
            deadline = start + first_second + PHASE_SECONDS
            sleep_until(deadline - PHASE_SECONDS)
            earlier_seconds = read_thread_seconds()
            counts = pool.starmap(read_records, [
                (port, shard, *((0, offset) if kind == "trimmed" else (offset, 2 * offset)), deadline)
                for shard, offset in enumerate(trim_offsets) if kind != "none"])
            sleep_until(deadline)
            if index >= len(KINDS):
                seconds[kind] += range(first_second + 2, first_second + PHASE_SECONDS + 1)
                record_counts[kind] += sum(counts)
                thread_seconds[kind] += read_thread_seconds() - earlier_seconds
    status = bench.wait()
    lines = Path("bench.log").read_text().splitlines()
    rows = {int(row[0]): row for row in map(str.split, lines) if row[1:2] == ["s"]}
    duration = (ROUND_COUNT - 1) * PHASE_SECONDS
    for kind in KINDS:
        p50, p99 = (statistics.median(float(rows[second][column]) for second in seconds[kind]) for column in (5, 7))
        threads = ", ".join(f"{name} {value / duration:.2f}" for name, value in thread_seconds[kind].most_common(4))
        print(f"{kind}: p50 {p50} ms, p99 {p99} ms; {record_counts[kind] // duration} records/s;",
              f"{thread_seconds[kind].total() / duration:.2f} processors: {threads}")
    print(*(line for line in lines if line.startswith("checked")), sep="\n")
    return status


def run_benchmark(rate, cluster_options):
    processes = []
    try:
        run_command("cluster", "up", *cluster_options)
        run_command("cluster", "down")
        config = Path("cluster/cluster.yaml")
        text = config.read_text().replace("limits: {}", f"limits: {{{os.environ.get('LIMITS', '')}}}")
        config.write_text(f"{text}archive: {Path.cwd()}/archive\n")
        run_command("cluster", "up")
        workload = json.loads((ROOT / "workloads/keys-peak.json").read_text())
        Path("workload.json").write_text(json.dumps(workload | {"accounts": 1_000_000, "warmupSeconds": 10}))
        duration = FIRST_PHASE_SECOND + ROUND_COUNT * len(KINDS) * PHASE_SECONDS + 1
        for name, arguments in {
            "follower": "backup create --follow --to archive",
            "bench": f"bench --workload workload.json --rate {rate} --duration {duration} --sample-check",
        }.items():
            with open(f"{name}.log", "w") as log:
                processes.append(subprocess.Popen([FENCELOG, *arguments.split(), "--dir", "cluster"], stdout=log, stderr=log))
        return measure_phases(int(re.search(r"httpPort: (\d+)", config.read_text())[1]), processes[-1])
    finally:
        for process in processes:
            process.kill()
        run_command("cluster", "down")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        sys.exit(run_benchmark(sys.argv[1], sys.argv[2:]))
