#!/usr/bin/env python3
"""Measures reads, Resolves, subscribers, HTTP and catch-up beside peak writes, and overload. Prints one line each.

The measurements share one temporary cluster, except those that need their own. Times are in ms unless marked.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BASE_PORT = int(os.environ.get("FENCELOG_BASE_PORT", "7400"))
# The generator stalls if its heap grows during a run, or if a collection starts late while it holds a backlog.
GENERATOR_OPTIONS = (
    "-Xms24g -Xmx24g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:ConcGCThreads=6 -XX:ShenandoahMinFreeThreshold=60"
)
SHORT_RUN = {"warmupSeconds": 8, "durationSeconds": 16}
PEAK_RATE = 25_000
FLOOD_STEPS = [{"atSecond": 0, "writesPerSecond": PEAK_RATE // 4}, {"atSecond": 2, "writesPerSecond": PEAK_RATE}]

Json = dict[str, Any]


class Cluster:
    """Five local nodes with default settings."""

    def __init__(self, directory: Path, results_file: Path) -> None:
        self.directory = directory
        self.results_file = results_file

    def run_command(self, *arguments: str | Path, java_options: str = "") -> str:
        environment = {**os.environ, "FENCELOG_JAVA_OPTS": f"{java_options} {os.environ.get('FENCELOG_JAVA_OPTS', '')}"}
        command = [ROOT / "bin/fencelog", *arguments, "--dir", self.directory]
        return subprocess.check_output(command, env=environment, text=True)

    def run_workload(self, name: str, **overrides: Any) -> Json:
        """Runs workloads/NAME.json, shortened. A violation or an unsettled transfer raises CalledProcessError."""
        workload = {**json.loads((ROOT / f"workloads/{name}.json").read_text()), **SHORT_RUN, **overrides}
        workload_file = self.directory.with_name("workload.json")
        workload_file.write_text(json.dumps(workload))
        output = self.run_command("bench", "--json", "--workload", workload_file, java_options=GENERATOR_OPTIONS)
        result: Json = json.loads(output)
        with self.results_file.open("a") as results:
            print(json.dumps(result), file=results)
        return result

    def run_beside_peak(self, measure: Callable[[], str], **overrides: Any) -> str:
        """Calls `measure` at the end of the peak workload's warm-up."""
        with ThreadPoolExecutor() as executor:
            result = executor.submit(self.run_workload, "peak", **overrides)
            # The accounts are funded, so the first records are transfers.
            initial_count = self.count_records()
            while self.count_records() == initial_count and not result.done():
                time.sleep(0.1)
            time.sleep(SHORT_RUN["warmupSeconds"])
            return f"{measure()}; {format_writes(result.result())}"

    def fund_accounts(self) -> None:
        if self.count_records() == 0:
            self.run_workload("peak", warmupSeconds=0, durationSeconds=1)

    def fetch_status(self, node: int) -> Json:
        with urllib.request.urlopen(f"{get_http_url(node)}/v1/status") as reply:
            status: Json = json.load(reply)
        return status

    def count_records(self) -> int:
        return sum(shard["endOffset"] for shard in self.fetch_status(1)["shards"])


@contextlib.contextmanager
def start_cluster(results_file: Path) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", results_file)
        try:
            cluster.run_command("cluster", "up")
            yield cluster
        finally:
            cluster.run_command("cluster", "down")


def get_http_url(node: int) -> str:
    return f"http://127.0.0.1:{BASE_PORT + 10 * node + 1}"


def create_rate_steps(rate_by_second: dict[int, int]) -> list[Json]:
    return [{"atSecond": second, "writesPerSecond": rate} for second, rate in rate_by_second.items()]


def format_writes(result: Json) -> str:
    return "writes p99 {p99Ms}, p99.9 {p999Ms}, {elections} elections".format(**result)


def format_path(result: Json, key: str) -> str:
    return "{rate:,}/s, p50 {p50Ms}, p99 {p99Ms}, {failed} failed; ".format(**result[key]) + format_writes(result)


def measure_replay(cluster: Cluster) -> str:
    class_path = f"{cluster.directory.parent}:{ROOT}/cli/target/runtime/*"
    source_file = ROOT / "benchmarks/replay/ReplayBenchmark.java"
    subprocess.check_call(["javac", "-proc:none", "-cp", class_path, "-d", cluster.directory.parent, source_file])

    def replay_log() -> str:
        # The default collector would occupy every core that the nodes use.
        options = ["-XX:+UseSerialGC", "-Xmn512m"]
        command = ["java", *options, "-cp", class_path, "ReplayBenchmark", f"127.0.0.1:{BASE_PORT + 10}", "3"]
        return ", then ".join(subprocess.check_output(command, text=True).splitlines())

    cluster.fund_accounts()
    return cluster.run_beside_peak(replay_log, durationSeconds=18)


def measure_http(_: Cluster) -> str:
    output = subprocess.check_output([ROOT / "benchmarks/http/run", get_http_url(1), str(PEAK_RATE), "20"], text=True)
    return "; ".join(re.sub(" +", " ", line) for line in output.splitlines())


def time_rejoin(cluster: Cluster) -> str:
    """Restarts node 5 on an empty directory. Its replicas become voters only when they have every record."""
    node_directory = cluster.directory / "node-5"
    os.kill(int((node_directory / "pid").read_text()), signal.SIGTERM)
    time.sleep(1.5)
    # Deleting 2 GB now would stall the disk that all nodes share.
    (node_directory / "data").rename(node_directory / "old-data")
    start_seconds = time.monotonic()
    cluster.run_command("cluster", "start-node", "5")
    started_seconds = time.monotonic() - start_seconds
    while (status := cluster.fetch_status(5))["counters"].get("REJOINS", 0) <= status["shardCount"]:
        if time.monotonic() - start_seconds > 60:
            raise TimeoutError(f"node=5 has not rejoined after 60 s: {status['problems']}")
        time.sleep(0.1)
    return (
        f"{status['counters']['CATCH_UP_BYTES'] / 1e9:.2f} GB, a voter after {time.monotonic() - start_seconds:.1f} s, "
        f"of which start-node took {started_seconds:.1f} s"
    )


def measure_catch_up(cluster: Cluster) -> str:
    """Writes 2 GB to one shard first."""
    accounts = 1_000_000
    cluster.run_workload(
        "peak",
        accounts=accounts,
        warmupSeconds=0,
        durationSeconds=15,
        rate=create_rate_steps({0: 2000}),
        recordBytes=[{"size": 65536, "weight": 1}],
        hotAccounts={"count": 1, "share": 1, "rotateEverySeconds": 3600},
    )
    return cluster.run_beside_peak(lambda: time_rejoin(cluster), accounts=accounts, warmupSeconds=10, durationSeconds=21)


def measure_overload(cluster: Cluster, capacity: int) -> str:
    """Offers `capacity`, then twice as much, then the peak rate."""
    start_second, end_second = 9, 17
    result = cluster.run_workload(
        "overload",
        clients=4,
        resolvesPerWrite=0.0005,
        resolveAge="recent",
        warmupSeconds=start_second,
        durationSeconds=end_second + 8,
        rate=create_rate_steps({0: capacity // 4, 3: capacity, start_second: 2 * capacity, end_second: PEAK_RATE}),
    )
    rates = [sample["committed"] for sample in result["timeline"][start_second:end_second]]
    transfer_count = sum(cluster.fetch_status(node)["counters"]["LEADER_TRANSFERS"] for node in range(1, 6))
    recovery = ", ".join("{p99Ms} ({pending})".format(**sample) for sample in result["timeline"][end_second:])
    return (
        f"{statistics.mean(rates):,.0f}/s, {statistics.mean(rates) / capacity:.0%} of {capacity:,}, "
        f"worst second {min(rates):,}; Resolve p99 {result['resolves']['p99Ms']}, {result['resolves']['failed']} failed; "
        f"slowest status {result['maxStatusMs']}; {result['elections']} elections; "
        f"{transfer_count} leader transfers since the cluster started; "
        f"p99 (and backlog) in the seconds after: {recovery}"
    )


def main() -> None:
    shared: dict[str, Callable[[Cluster], str]] = {
        "peak": lambda cluster: format_writes(cluster.run_workload("peak", warmupSeconds=12, durationSeconds=20)),
        "reads": lambda cluster: format_path(cluster.run_workload("peak", readsPerWrite=1), "reads"),
        "subscribers": lambda cluster: format_path(cluster.run_workload("subscribers"), "subscriberLag"),
        "million-reads": lambda cluster: format_path(cluster.run_workload("reads", rate=FLOOD_STEPS), "reads"),
        "million-resolves": lambda cluster: format_path(cluster.run_workload("resolves", rate=FLOOD_STEPS), "resolves"),
        # The first step writes more requests than the log cache holds.
        "old-resolves": lambda cluster: format_path(
            cluster.run_workload("peak", resolvesPerWrite=0.02, rate=create_rate_steps({0: 250_000, 7: PEAK_RATE})),
            "resolves",
        ),
        "replay": measure_replay,
        # Last, because bench refuses a cluster that holds its records.
        "http": measure_http,
    }
    separate: dict[str, Callable[[Cluster], str]] = {
        "catch-up": measure_catch_up,
        "overload": lambda cluster: measure_overload(cluster, options.capacity),
    }
    all_names = [*shared, *separate]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=all_names, default=all_names, help="default: all")
    parser.add_argument("--capacity", type=int, default=1_000_000, help="in transfers/s; overload offers twice as much")
    parser.add_argument("--results", type=Path, default=Path(os.devnull), help="appends each JSON result of bench")
    options = parser.parse_args()

    for group in [shared, *({name: measure} for name, measure in separate.items())]:
        if names := [name for name in group if name in options.only]:
            with start_cluster(options.results) as cluster:
                for name in names:
                    print(f"{name}: {group[name](cluster)}", flush=True)


if __name__ == "__main__":
    main()
