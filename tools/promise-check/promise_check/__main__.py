"""Runs clients against a temporary five-node cluster under faults, and checks their history against each promise."""

import argparse
import gc
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from math import inf
from pathlib import Path
from random import Random
from typing import get_args

from .analysis import Analysis
from .backups import restore_backups
from .checks import CHECKS, TIMING_CHECKS
from .cluster import ZONE_COUNT, Cluster
from .faults import FaultInjector
from .final_reads import read_final_state, read_idle_accounts
from .history import LoadEvent, History
from .ledger import SHARD_COUNT
from .operations import decode_operation, decode_result
from .workload import run_workload


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/promise-check/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=Random().getrandbits(31), help="selects the faults and the load")
    parser.add_argument("--duration", type=float, default=180, help="seconds of random faults (default: 180)")
    parser.add_argument("--base-port", type=int, default=31000, help="as for `cluster up` (default: 31000)")
    parser.add_argument("--control", action="store_true", help="roll back all five disks; the check must then fail")
    parser.add_argument("--upgrade-from", type=Path, help="bin/fencelog of the release to start on, 0.4.0 or later")
    parser.add_argument("--archive", action="store_true", help="follow the cluster into an archive, which the nodes read")
    parser.add_argument("--key-retention", type=int, metavar="SECONDS", help="let all idempotency keys expire")
    parser.add_argument("--zones", action="store_true", help="put the nodes into three zones with round trips of 10 ms")
    arguments = parser.parse_args()
    if arguments.upgrade_from and (arguments.archive or arguments.key_retention or arguments.zones):
        parser.error("--upgrade-from excludes --archive, --key-retention and --zones, which earlier releases lack")
    return arguments


def record_history(cluster: Cluster, arguments: argparse.Namespace) -> None:
    injector = FaultInjector(cluster, Random(f"faults {arguments.seed}"))
    zone_options = f"--zones {ZONE_COUNT} --zone-delay 5" if arguments.zones else ""
    with cluster.run_nodes(f"--proxy --shards {SHARD_COUNT} {zone_options}"):
        cluster.run_command("config set snapshotIntervalBytes 262144")
        if arguments.archive:
            cluster.configure_archive()
        if arguments.key_retention:
            cluster.run_command("config set requireKeyTime 1")
            cluster.run_command(f"config set idempotencyKeyRetentionMillis {1000 * arguments.key_retention}")
        with run_workload(cluster, Random(f"load {arguments.seed}")):
            if arguments.upgrade_from:
                time.sleep(3)
                injector.upgrade_nodes()
            cluster.has_current_ledger.set()
            time.sleep(3)
            if arguments.control:
                injector.roll_back_nodes(cluster.nodes, keep_identity=True)
                time.sleep(5)
            else:
                injector.inject_heavy_load_faults()
                injector.inject_faults(arguments.duration)
            cluster.wait_until_healthy()
        read_idle_accounts(cluster)
        injector.kill_all(cluster.nodes)
        cluster.wait_until_healthy()
        cluster.wait_until_credited()
        read_final_state(cluster)
    restore_backups(cluster, Random(f"restores {arguments.seed}"))


def format_counts(analysis: Analysis) -> str:
    calls = analysis.history.calls
    counts = Counter(call.reply.get("error") or f"{call.kind} {call.outcome or 'ok'}" for call in calls)
    details = ", ".join(f"{name}: {count}" for name, count in sorted(counts.items()))
    return f"{len(calls)} calls, {len(analysis.records_by_id)} records\n{details}"


def print_coverage(analysis: Analysis) -> None:
    calls = analysis.history.calls
    print(format_counts(analysis))
    for backup, restored in analysis.restores:
        print(f"restored backup {backup.reply['backup']} of {backup.request['location']}: {format_counts(restored)}")
    results = Counter(
        f"{decode_operation(record)['operation']} {decode_result(record)}" for record in analysis.records_by_id.values()
    )
    print(f"results: {', '.join(f'{name}: {count}' for name, count in sorted(results.items()))}")
    print(f"expired holds: {sum(replay.model.expired_hold_count for replay in analysis.replays)}")
    print(f"expired holds on idle shards: {sum(replay.idle_expiry_count for replay in analysis.replays)}")
    intervals = analysis.history.select_intervals("no_quorum")
    minority_count = sum(interval.contains_call(call) for interval in intervals for call in calls if call.status == 503)
    print(f"refusals by nodes without a majority: {minority_count}")
    load_counts = (f"{event}: {analysis.history.load_events.count(event)}" for event in get_args(LoadEvent))
    print(f"under heavy load: {', '.join(load_counts)}")


def report_violations(analysis: Analysis) -> int:
    """Prints the result of each check, and returns the exit code."""
    failed_checks = set()
    for check in CHECKS:
        violations = list(check(analysis))
        print(f"{'FAIL' if violations else 'pass'} {check.__name__}: {len(violations)} violations")
        for violation in violations[:3]:
            print(f"     {violation[:700]}")
            failed_checks.add(check)
    if not failed_checks:
        return 0
    return 3 if failed_checks.issubset(TIMING_CHECKS) else 1


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"seed={arguments.seed} directory={directory}", flush=True)
    retention_millis = 1000 * (arguments.key_retention or inf)
    history = History(
        has_archive=arguments.archive, has_zones=arguments.zones, is_upgraded=bool(arguments.upgrade_from), key_retention_millis=retention_millis
    )
    # A full collection visits the whole history and stops every client thread, which would count as the nodes' delay.
    gc.disable()
    try:
        record_history(Cluster(directory, arguments.base_port, history, arguments.upgrade_from), arguments)
    except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
        print(f"FAIL the run did not finish: {error}")
        exit_code = 1
    else:
        analysis = Analysis(history)
        print_coverage(analysis)
        exit_code = report_violations(analysis)
    if exit_code == 0:
        shutil.rmtree(directory)
    else:
        history.write_file(directory / "history.jsonl.gz")
        print(f"The history, logs and data are in {directory}")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
