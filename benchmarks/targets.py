#!/usr/bin/env python3
"""Runs the chosen rows alternately on the model and on installations, each time on a new cluster.

Prints every run, then the medians and their ratios to the first system. A run with a wrong answer has no result and
makes the exit code 1. `steal` is the processor time in seconds that the host withheld during the run.

Example: benchmarks/targets.py peak surge -s model -s old=/opt/fencelog-0.4.0 -s new=. --rounds 3
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BASE_PORT = int(os.environ.get("FENCELOG_BASE_PORT", "7400"))
MODEL = "model"
MODEL_AFFINITY_CORES = 32
SHORT_ACCOUNTS = 1_000_000
SHORT_SECONDS = 10

Json = dict[str, Any]
Figures = dict[str, float]


@dataclass(frozen=True)
class Row:
    workload: str
    figures: str
    core_count: int | None = None
    shard_count: int = 40
    cluster_options: tuple[str, ...] = ()
    rate: int | None = None
    preferred_zone: str = ""
    bench_options: tuple[str, ...] = ()


@dataclass(frozen=True)
class System:
    name: str
    directory: Path
    java_options: str = ""


LATENCY = "p50Ms p99Ms p999Ms maxMs shardP99Ms creditP99Ms sendLagP99Ms serverCpuCores elections"
ITERATIONS = "maxClientIterationMs maxNodeIterationMs"
CAPACITY = f"achievedRate {LATENCY} maxUncredited benchCpuCores"
STALL = f"stallMs maxMs achievedRate callsPerCommit {ITERATIONS} elections"
RESTART = f"{STALL} medianBacklogSeconds lastBacklogSeconds"
FAILOVER = "maxMs failureMaxMs returnMaxMs elections"
SLOW_NODE = f"healthyP99Ms faultP99Ms {FAILOVER}"
PROXY = ("--proxy",)
REGIONS = ("--nodes", "9", "--zones", "3", "--zone-delay", "10", "--tls")
THREE_NODES = ("--nodes", "3", "--heap", "2048")
LARGE_NODE = ("--nodes", "1", "--heap", "20000")
ROWS = {
    "peak": Row("peak", LATENCY),
    "production": Row("production", f"{LATENCY} readP99Ms", cluster_options=("--tls",)),
    "production-plain": Row("production", f"{LATENCY} readP99Ms"),
    "surge": Row("surge", f"{LATENCY} {ITERATIONS}"),
    "4-cores": Row("peak", LATENCY, core_count=4),
    "8-cores": Row("peak", LATENCY, core_count=8),
    "400-shards": Row("peak", LATENCY, core_count=8, shard_count=400),
    "200-processes": Row("peak", LATENCY, cluster_options=("--nodes", "200")),
    "3-nodes": Row("many-shards", LATENCY, cluster_options=THREE_NODES),
    "2000-shards": Row("many-shards", LATENCY, shard_count=2000, cluster_options=THREE_NODES),
    "capacity": Row("capacity-64-clients", CAPACITY, rate=1_000_000),
    "capacity-one-shard": Row("capacity-one-shard", CAPACITY, shard_count=1, rate=1_000_000),
    "capacity-keys": Row("keys-capacity-random", CAPACITY, rate=500_000),
    "hot-payer": Row("hot-payer", f"{CAPACITY} readP99Ms"),
    "hot-payee": Row("hot-payee", f"{CAPACITY} readP99Ms"),
    "keys-lookups": Row("keys-lookups", f"{LATENCY} readP99Ms resolveP99Ms"),
    "cards": Row("cards", LATENCY),
    "keys-overload": Row("keys-overload", STALL, core_count=8),
    "keys-restart": Row("keys-restart", STALL, core_count=8),
    "sessions-restart": Row("sessions-restart", STALL, core_count=8),
    "flood400": Row("flood400", STALL, core_count=8),
    "power-loss": Row("production-power-loss", STALL),
    "restart": Row("kill-all", RESTART, core_count=8),
    "busy-restart": Row("busy-restart", RESTART),
    "large-restart": Row("large-restart", STALL, cluster_options=LARGE_NODE, bench_options=("--sample-check",)),
    "busy-kill": Row("busy-kill", SLOW_NODE),
    "busy-pause": Row("busy-pause", SLOW_NODE),
    "kill-two": Row("kill-two", f"{FAILOVER} stallMs"),
    "kill": Row("fleet-kill", FAILOVER),
    "pause": Row("fleet-pause", FAILOVER),
    "isolate": Row("fleet-isolate", FAILOVER, cluster_options=PROXY),
    "slow-links": Row("fleet-slow-links", SLOW_NODE, cluster_options=PROXY),
    "lossy-links": Row("fleet-lossy-links", SLOW_NODE, cluster_options=PROXY),
    "slow-disk": Row("fleet-slow-disk", SLOW_NODE),
    "slow-cpu": Row("fleet-slow-cpu", SLOW_NODE),
    "pause-and-isolate": Row("fleet-pause-and-isolate", SLOW_NODE, cluster_options=PROXY),
    "regions": Row("regions", SLOW_NODE, cluster_options=REGIONS),
    "preferred-region": Row(
        "regions-preferred", f"healthyP50Ms {SLOW_NODE} stallMs", cluster_options=REGIONS, preferred_zone="zone-1"
    ),
    "fleet": Row("fleet-healthy", LATENCY),
    "no-majority": Row("fleet-no-majority", f"recoverySeconds {STALL}"),
    "overload": Row("overload", f"overloadRate goodput refused {STALL}"),
    "catch-up": Row("catch-up", "voterSeconds healthyP99Ms returnP99Ms maxMs"),
}
CHAOS_PREFIX = "chaos:"
CHAOS_ROW = Row("peak", STALL, core_count=8)


class RunError(Exception):
    """A run failed or gave a wrong answer. `output` is the standard output of the failed command."""

    def __init__(self, message: str, output: str) -> None:
        super().__init__(message)
        self.output = output


def run_command(command: list[Any], environment: dict[str, str]) -> str:
    pipes: Json = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(list(map(str, command)), env=os.environ | environment, text=True, **pipes) as process:
        try:
            output, errors = process.communicate()
        finally:
            process.terminate()
    if process.returncode != 0:
        findings = re.findall(r'"(?:violationCounts":\s*{[^}]*}|unsettled":\s*\d+|message":\s*"[^"]*")', output)
        raise RunError(f"exit code {process.returncode}: {' '.join(findings[:5])} {errors[-600:]}", output)
    return output


def run_fencelog(system: System, *arguments: Any) -> str:
    names = ["FENCELOG_JAVA_OPTS", "FENCELOG_NODE_JAVA_OPTS"]
    environment = {name: f"{os.environ.get(name, '')} {system.java_options}" for name in names}
    return run_command([system.directory / "bin/fencelog", *arguments], environment)


def run_model(row: Row, workload: Json, directory: Path) -> Figures:
    environment = {
        "TMPDIR": str(directory),
        "WARMUP": str(workload["warmupSeconds"]),
        "DURATION": str(workload["durationSeconds"] - workload["warmupSeconds"]),
        "AFFINITY": "1" if len(os.sched_getaffinity(0)) >= MODEL_AFFINITY_CORES else "",
    }
    options = [f"-Dshards={row.shard_count}", f"-Daccounts={workload['accounts']}", f"-DbasePort={BASE_PORT}"]
    output = run_command([ROOT / "benchmarks/model/run.sh", get_highest_rate(workload), *options], environment)
    return {name: float(value) for name, value in re.findall(r"(\w+)=([0-9.]+)", output)}


@contextlib.contextmanager
def start_cluster(system: System, directory: Path, *options: Any) -> Iterator[None]:
    try:
        run_fencelog(system, "cluster", "up", "--dir", directory / "cluster", *options)
        yield
    finally:
        if (directory / "cluster/cluster.yaml").exists():
            run_fencelog(system, "cluster", "down", "--dir", directory / "cluster")


def run_bench(system: System, workload: Json, directory: Path, *extra_options: str) -> Json:
    """Runs `workload` on the cluster that `start_cluster` started in `directory`."""
    workload_file = directory / "workload.json"
    workload_file.write_text(json.dumps(workload))
    options = ["--dir", directory / "cluster", "--workload", workload_file, *extra_options]
    if "--sample-check" not in options:
        options += ["--history", directory / "history"]
    return json.loads(run_fencelog(system, "bench", "--json", *options))


def measure_rejoin(node: int, is_finished: Callable[[], bool]) -> float:
    """Returns the seconds from the node's last unanswered status request until all of its replicas vote again."""
    start_seconds = time.monotonic()
    while not is_finished():
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 10 * node + 1}/v1/status") as reply:
                status = json.load(reply)
            if status["counters"].get("REJOINS", 0) > status["shardCount"]:
                return time.monotonic() - start_seconds
        except OSError:
            start_seconds = time.monotonic()
        time.sleep(0.2)
    return float("inf")


def run_installation(system: System, row: Row, workload: Json, directory: Path) -> Json:
    with start_cluster(system, directory, "--shards", row.shard_count, *row.cluster_options):
        if row.preferred_zone:
            setting = ["preferredLeaderZone", row.preferred_zone]
            run_fencelog(system, "config", "set", *setting, "--dir", directory / "cluster")
        if "voterSeconds" not in row.figures:
            return run_bench(system, workload, directory, *row.bench_options)
        run_bench(system, workload | read_workload("catch-up-history"), directory)
        with ThreadPoolExecutor() as executor:
            result = executor.submit(run_bench, system, workload, directory)
            node = int(workload["faults"][0]["target"].removeprefix("node:"))
            return {"voterSeconds": measure_rejoin(node, result.done)} | result.result()


def compute_fault_figures(result: Json) -> Figures:
    def select_samples(key: str, from_second: float, to_second: float) -> list[float]:
        samples = [sample[key] for sample in result["timeline"] if from_second <= sample["second"] < to_second]
        return samples or [float("nan")]

    start_second = int(min(fault["startSecond"] for fault in result["faults"]))
    end_second = int(max(fault["endSecond"] for fault in result["faults"]))
    healthy_ms = statistics.median(select_samples("p99Ms", result["warmupSeconds"], start_second))
    later_ms = select_samples("p99Ms", end_second, float("inf"))
    return {
        "healthyP50Ms": statistics.median(select_samples("p50Ms", result["warmupSeconds"], start_second)),
        "healthyP99Ms": healthy_ms,
        "faultP99Ms": statistics.median(select_samples("p99Ms", start_second + 1, end_second)),
        "returnP99Ms": statistics.median(later_ms[: round(min(15, result.get("voterSeconds", 15) + 1))]),
        "failureMaxMs": max(select_samples("maxMs", start_second, end_second)),
        "returnMaxMs": max(select_samples("maxMs", end_second, float("inf"))),
        "recoverySeconds": next((index for index, ms in enumerate(later_ms) if 0 < ms <= 2 * healthy_ms), float("inf")),
    }


def compute_backlog_figures(result: Json) -> Figures:
    """Counts from the end of the last fault, when the restarted nodes answer status."""
    end_second = max(fault["endSecond"] for fault in result["faults"])
    return {
        "medianBacklogSeconds": result["backlogs"]["medianEndSecond"] - end_second,
        "lastBacklogSeconds": result["backlogs"]["lastEndSecond"] - end_second,
    }


def compute_figures(result: Json) -> Figures:
    highest_offer = max(sample["offered"] for sample in result["timeline"])
    overloaded = [sample["committed"] for sample in result["timeline"] if sample["offered"] >= 0.9 * highest_offer]
    return {
        **result,
        **(compute_fault_figures(result) if result["faults"] else {}),
        **(compute_backlog_figures(result) if result["faults"] and result.get("backlogs") else {}),
        **({"shardP99Ms": result["worstShard"]["p99Ms"]} if "worstShard" in result else {}),
        **({"stallMs": result["check"]["maxWriteStallMs"]} if "maxWriteStallMs" in result["check"] else {}),
        **({"creditP99Ms": result["creditLag"]["p99Ms"]} if "creditLag" in result else {}),
        "resolveP99Ms": result["resolves"]["p99Ms"],
        "sendLagP99Ms": result["sendLag"]["p99Ms"],
        "overloadRate": statistics.mean(overloaded),
    }


def get_highest_rate(workload: Json) -> int:
    return max(step["writesPerSecond"] for step in workload["rate"])


def read_workload(name: str) -> Json:
    return json.loads((ROOT / f"workloads/{name}.json").read_text())


def create_workload(row: Row, arguments: argparse.Namespace) -> Json:
    workload = read_workload("peak") | read_workload(row.workload)
    if arguments.short:
        workload["accounts"] = SHORT_ACCOUNTS
        if "faults" not in workload and workload["durationSeconds"] > 3 * SHORT_SECONDS:
            for step in workload["rate"]:
                step["atSecond"] *= SHORT_SECONDS / workload["warmupSeconds"]
            workload |= {"warmupSeconds": SHORT_SECONDS, "durationSeconds": 2 * SHORT_SECONDS}
    workload |= json.loads(arguments.override)
    if rate := arguments.rate or row.rate:
        factor = rate / get_highest_rate(workload)
        for step in workload["rate"]:
            step["writesPerSecond"] = round(step["writesPerSecond"] * factor)
    return workload


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_run(row_name: str, row: Row, system: System, workload: Json, arguments: argparse.Namespace) -> Figures:
    # The writeback and discards of the previous run must not reach into this one.
    os.sync()
    initial_steal_seconds = read_steal_seconds()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        if system.name == MODEL:
            result = run_model(row, workload, Path(directory))
        elif row is CHAOS_ROW:
            scenario = row_name.removeprefix(CHAOS_PREFIX)
            result = json.loads(run_fencelog(system, "chaos", scenario, "--json", "--temp-dir", directory))["run"]
        else:
            result = run_installation(system, row, workload, Path(directory))
    steal = {"steal": read_steal_seconds() - initial_steal_seconds}
    with arguments.results.open("a") as output:
        print(json.dumps({"row": row_name, "system": system.name} | steal | result), file=output)
    figures = result if system.name == MODEL else compute_figures(result)
    return select_figures(row, figures) | steal


def select_figures(row: Row, figures: Figures) -> Figures:
    return {name: figures[name] for name in row.figures.split() if name in figures}


def format_failure(row: Row, error: RunError) -> str:
    """Starts with the row's figures if `bench` ran to its end, and only its check failed."""
    if row is CHAOS_ROW or '"timeline"' not in error.output:
        return str(error)
    return f"{format_figures(select_figures(row, compute_figures(json.loads(error.output))), {})}, {error}"


def format_figures(figures: Figures, baseline: Figures) -> str:
    return " ".join(
        f"{name}={value:{'.0f' if value >= 100 else '.3g'}}"
        + (f"({value / baseline[name]:.2f}x)" if baseline.get(name) and name != "steal" else "")
        for name, value in figures.items()
    )


def print_medians(runs: dict[tuple[str, str], list[Figures]]) -> None:
    baselines: dict[str, Figures] = {}
    for (row_name, system_name), results in runs.items():
        if results:
            medians = {name: statistics.median(result[name] for result in results) for name in results[0]}
            text = format_figures(medians, baselines.get(row_name, {}))
            print(f"{row_name} {system_name} median of {len(results)}: {text}")
            baselines.setdefault(row_name, medians)


def parse_system(text: str) -> System:
    name, _, definition = text.partition("=")
    directory, _, java_options = (definition or name).partition(" -")
    return System(Path(name).name or name, Path(directory).resolve(), java_options and f"-{java_options}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="+", metavar="ROW", help=f"{', '.join(ROWS)}, or {CHAOS_PREFIX}SCENARIO")
    parser.add_argument(
        "-s",
        "--system",
        type=parse_system,
        action="append",
        required=True,
        help="`model`, which runs only the latency and capacity rows, or 'NAME=DIRECTORY [JVM_OPTION...]'; repeatable",
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--short", action="store_true", help="1,000,000 accounts; long rows without faults take 10 s + 10 s"
    )
    parser.add_argument("--rate", type=int, help="scales the rate steps so that the highest has this many transfers/s")
    parser.add_argument("--cores", type=int, help="runs everything on this many processors")
    parser.add_argument("--override", default="{}", help="workload keys to replace, as a JSON object")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="holds the data during a run")
    parser.add_argument("--results", type=Path, default=Path(os.devnull), help="appends each full result as JSON")
    arguments = parser.parse_args()
    for name in arguments.rows:
        if name not in ROWS and not name.startswith(CHAOS_PREFIX):
            parser.error(f"unknown row={name}")
    return arguments


def exit_after_cleanup(*_: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    sys.exit("terminated")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, exit_after_cleanup)
    processors = sorted(os.sched_getaffinity(0))
    runs: dict[tuple[str, str], list[Figures]] = {}
    failure_count = 0
    for row_name in arguments.rows:
        row = ROWS.get(row_name, CHAOS_ROW)
        workload = create_workload(row, arguments)
        os.sched_setaffinity(0, processors[: arguments.cores or row.core_count])
        systems = [system for system in arguments.system if system.name != MODEL or LATENCY in row.figures]
        for system in systems * arguments.rounds:
            results = runs.setdefault((row_name, system.name), [])
            try:
                results.append(measure_run(row_name, row, system, workload, arguments))
                print(f"{row_name} {system.name}: {format_figures(results[-1], {})}", flush=True)
            except RunError as error:
                failure_count += 1
                print(f"{row_name} {system.name}: FAILED, {format_failure(row, error)}", flush=True)
    print()
    print_medians(runs)
    if failure_count:
        print(f"{failure_count} runs FAILED and are not in the medians")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
