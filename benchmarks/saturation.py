#!/usr/bin/env python3
"""Runs one load of random keys or sessions on a new local cluster, and prints where its time and its allocations go.

Prints each second's waits, the stages of a transfer, the processor time of each kind of thread, the disks' writes
(lowest/median/highest second), and the garbage collections.
With `--profile`, async-profiler samples the last seconds of the load, which slows them. It needs
`mvn dependency:get -Dartifact=tools.profiler:async-profiler:4.6`.

Example: benchmarks/saturation.py --steps 300000:10 500000:10 --cluster='--nodes 10' --profile cpu alloc
"""

import argparse
import collections
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from pathlib import Path

import targets
from targets import Json

PROFILE_SECONDS = 3
PROFILER_JAR = Path.home() / ".m2/repository/tools/profiler/async-profiler/4.6/async-profiler-4.6.jar"
PROFILER_EVENTS = {"cpu": "event=ctimer,interval=2ms", "alloc": "event=alloc,alloc=256k"}

Totals = collections.Counter[str]


def create_workload(arguments: argparse.Namespace) -> Json:
    """The warm-up rises to the first step's rate in three steps."""
    steps = [tuple(map(int, step.split(":"))) for step in arguments.steps]
    rates = [(arguments.warmup * share, steps[0][0] // divisor) for share, divisor in [(0, 8), (0.15, 4), (0.3, 2)]]
    rates.append((arguments.warmup * 0.6, steps[0][0]))
    end_second = arguments.warmup + steps[0][1]
    for rate, seconds in steps[1:]:
        rates.append((end_second, rate))
        end_second += seconds
    workload = targets.read_workload("peak")
    workload |= targets.read_workload("capacity-64-clients" if arguments.sessions else "keys-capacity-random")
    workload |= {
        "accounts": targets.SHORT_ACCOUNTS,
        "warmupSeconds": arguments.warmup,
        "durationSeconds": end_second + (PROFILE_SECONDS + 1) * len(arguments.profile),
        "rate": [{"atSecond": second, "writesPerSecond": rate} for second, rate in rates],
    }
    return workload | json.loads(arguments.override)


def get_thread_kind(name: str) -> str:
    return re.sub(r"[-#_ ]*\d.*", "", re.sub(r"^C[12] ", "jit ", name))[:10]


def read_thread_seconds(process_ids: list[int]) -> Totals:
    """Returns the time on a processor of each kind of thread, and under `KIND~` its time in a run queue."""
    seconds: Totals = collections.Counter()
    for process_id in process_ids:
        for task in Path("/proc").glob(f"{process_id}/task/*"):
            try:
                kind = get_thread_kind((task / "comm").read_text().strip())
                running_nanos, waiting_nanos, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            seconds.update({kind: running_nanos / 1e9, f"{kind}~": waiting_nanos / 1e9})
    return seconds


def read_written_bytes() -> int:
    """Returns what all block devices have written."""
    return sum(512 * int(file.read_text().split()[6]) for file in Path("/sys/block").glob("*/stat"))


def format_cores(start: Totals, end: Totals, seconds: float) -> str:
    cores = [(kind, total / seconds) for kind, total in (end - start).most_common()]
    return " ".join(f"{kind}={value:.2f}" for kind, value in cores if value >= 0.1)


def format_range(values: list[float]) -> str:
    return f"{min(values):.0f}/{statistics.median(values):.0f}/{max(values):.0f}"


def format_collections(directory: Path, start_millis: float, end_millis: float) -> str:
    pauses = [
        (phase, float(duration))
        for log in directory.glob("gc-*.log")
        for millis, phase, duration in re.findall(r"\[(\d+)ms\] GC\(\d+\) (Pause .*) ([\d.]+)ms", log.read_text())
        if start_millis <= int(millis) <= end_millis
    ]
    cycle_count = sum(phase.startswith("Pause Init Mark") for phase, _ in pauses)
    return f"cycles={cycle_count} maxPauseMs={max((duration for _, duration in pauses), default=0):.1f}"


def record_profile(event: str, process_ids: list[int], directory: Path, output_directory: Path) -> None:
    """Writes the collapsed stacks of each process to `EVENT-INDEX.txt`. Bench is the first process."""
    with zipfile.ZipFile(PROFILER_JAR) as jar:
        library = jar.extract("linux-x64/libasyncProfiler.so", directory / event)
    commands = []
    for index, process_id in enumerate(process_ids):
        output = output_directory / f"{event}-{index}.txt"
        options = f"start,{PROFILER_EVENTS[event]},timeout={PROFILE_SECONDS},threads,total,collapsed,file={output}"
        command = ["jcmd", "-J-XX:TieredStopAtLevel=1", str(process_id), "JVMTI.agent_load", library, f'"{options}"']
        commands.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    for started in commands:
        started.wait()
    time.sleep(PROFILE_SECONDS + 0.2)


def observe_load(arguments: argparse.Namespace, bench_id: int, directory: Path, lines: list[str]) -> None:
    """Starts at the end of the warm-up."""
    node_ids = [int(file.read_text().split()[0]) for file in sorted(directory.glob("cluster/node-*/pid"))]
    for step in arguments.steps:
        start_seconds = time.time()
        starts = [read_thread_seconds(ids) for ids in (node_ids, [bench_id])]
        written_bytes = [read_written_bytes()]
        for second in range(int(step.split(":")[1])):
            time.sleep(max(0.0, start_seconds + second + 0.9 - time.time()))
            written_bytes.append(read_written_bytes())
        ends = [read_thread_seconds(ids) for ids in (node_ids, [bench_id])]
        end_seconds = time.time()
        nodes, bench = (format_cores(start, end, end_seconds - start_seconds) for start, end in zip(starts, ends))
        collection_text = format_collections(directory, 1000 * start_seconds, 1000 * end_seconds)
        disk_rates = [(end - start) / 1e6 for start, end in zip(written_bytes, written_bytes[1:])]
        lines.append(f"{step} cores of nodes: {nodes}; of bench: {bench}")
        lines.append(f"  disk MB/s: {format_range(disk_rates)}; GC: {collection_text}")
    for event in arguments.profile:
        record_profile(event, [bench_id, *node_ids], directory, arguments.output)


def run_bench(arguments: argparse.Namespace, system: targets.System, directory: Path, lines: list[str]) -> Json:
    workload_file = directory / "workload.json"
    workload_file.write_text(json.dumps(create_workload(arguments)))
    command = [system.directory / "bin/fencelog", "bench", "--json", "--dir", directory / "cluster"]
    command += ["--workload", workload_file, "--history", directory / "history"]
    environment = os.environ | {"FENCELOG_JAVA_OPTS": arguments.bench_options}
    with (directory / "result.json").open("w+") as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, env=environment, text=True) as bench:
            observer = threading.Thread(target=observe_load, args=(arguments, bench.pid, directory, lines))
            last_line = ""
            for last_line in bench.stderr or []:
                if re.match(rf"\s*{arguments.warmup} s ", last_line):
                    observer.start()
        output.seek(0)
        if bench.returncode != 0:
            lines.append(f"FAILED with exit code {bench.returncode}: {last_line}")
        # The profiler writes to bench's standard output too.
        return json.loads("{" + output.read().partition("{")[2])


def print_result(result: Json, arguments: argparse.Namespace) -> None:
    names = "achievedRate p50Ms p99Ms p999Ms maxMs refused violations elections maxNodeIterationMs maxClientIterationMs"
    print(*(f"{name}={result[name]:.4g}" for name in names.split()))
    for name, divisor in [("committed", 1000), ("p50Ms", 1), ("p99Ms", 1)]:
        print(f"{name}:", *(f"{sample[name] / divisor:.0f}" for sample in result["timeline"][arguments.warmup:]))
    command = [sys.executable, targets.ROOT / "benchmarks/time-breakdown.py"]
    breakdown = subprocess.run(command, input=json.dumps(result), text=True, capture_output=True, check=True)
    print(*breakdown.stdout.splitlines()[1:], sep="\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steps", nargs="+", required=True, metavar="RATE:SECONDS")
    parser.add_argument("--warmup", type=int, default=15, help="in seconds")
    parser.add_argument("--sessions", action="store_true", help="sends no idempotency keys")
    parser.add_argument("--installation", type=Path, default=targets.ROOT)
    parser.add_argument("--cluster", default="", help="options of `cluster up`")
    parser.add_argument("--node-options", default="", help="JVM options of the nodes")
    parser.add_argument("--bench-options", default="", help="JVM options of bench")
    parser.add_argument("--override", default="{}", help="workload keys to replace, as a JSON object")
    parser.add_argument("--profile", nargs="+", choices=PROFILER_EVENTS, default=[])
    parser.add_argument("--output", type=Path, default=Path("."), help="receives the profiles and `result.json`")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="holds the data during the run")
    arguments = parser.parse_args()
    arguments.output = arguments.output.resolve()
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True, exist_ok=True)
    lines: list[str] = []
    initial_steal_seconds = targets.read_steal_seconds()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        node_options = f"-Xlog:async -Xlog:gc:file={directory}/gc-%p.log:timemillis {arguments.node_options}"
        os.environ["FENCELOG_NODE_JAVA_OPTS"] = node_options
        system = targets.System("", arguments.installation.resolve())
        with targets.start_cluster(system, directory, *arguments.cluster.split()):
            result = run_bench(arguments, system, directory, lines)
    (arguments.output / "result.json").write_text(json.dumps(result))
    print_result(result, arguments)
    print(*lines, f"steal={targets.read_steal_seconds() - initial_steal_seconds:.1f}", sep="\n")
    return 1 if result["violations"] or result["unsettled"] else 0


if __name__ == "__main__":
    sys.exit(main())
