"""Upgrades real nodes one at a time, while engines of both releases and a relay of the previous one move money."""

import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

# With more nodes than replicas, shards raise their formats at different times, and old nodes forward to raised shards.
NODE_IDS = (1, 2, 3, 4)
REPLICA_COUNT = 3
SHARD_COUNT = 6
PAYMENTS_PER_STEP = 400
TIMEOUT_SECONDS = 180
JAVA = str(Path(os.environ["JAVA_HOME"], "bin", "java")) if "JAVA_HOME" in os.environ else "java"
MAIN_CLASS = "io.fencelog.cli.Main"


class UpgradeCheck:
    """One cluster and its clients. `resources` kills the processes and releases the ports."""

    def __init__(self, directory: Path, resources: ExitStack) -> None:
        self.directory = directory
        self.resources = resources
        self.nodes: dict[int, subprocess.Popen[str]] = {}
        self.engines: list[subprocess.Popen[str]] = []
        self.ports = {
            node_id: {name: self.reserve_port() for name in ("clientPort", "httpPort", "peerPort")} for node_id in NODE_IDS
        }
        self.servers = ",".join(f"127.0.0.1:{ports['clientPort']}" for ports in self.ports.values())
        self.config_file = directory / "cluster.yaml"
        config = {
            "clusterId": directory.name,
            "shards": SHARD_COUNT,
            "replicas": REPLICA_COUNT,
            "stateMachine": "ledger",
            "nodes": [
                {"id": node_id, "host": "127.0.0.1", "dataDirectory": f"data-{node_id}", **ports}
                for node_id, ports in self.ports.items()
            ],
        }
        self.config_file.write_text(json.dumps(config))

    def reserve_port(self) -> int:
        """Returns a port that a node can listen on, and that the kernel assigns to no other socket."""
        reservation = self.resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    def start_java(self, library: Path, log_name: str, *arguments: object) -> subprocess.Popen[str]:
        command = [JAVA, "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dfencelog.log.level=info"]
        command += ["-cp", f"{library}/*"]
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            output = subprocess.PIPE if log_name.startswith(("engine", "command")) else log_file
            process = subprocess.Popen(
                [*command, *map(str, arguments)], stdin=subprocess.PIPE, stdout=output, stderr=log_file, text=True
            )
        self.resources.callback(process.wait)
        self.resources.callback(process.kill)
        return process

    def run_command(self, library: Path, *arguments: object) -> str:
        process = self.start_java(library, "command", MAIN_CLASS, *arguments)
        output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == 0, f"{arguments} exited with {process.returncode}: {output}"
        return output

    def start_node(self, library: Path, node_id: int) -> None:
        arguments = ("server", "--config", self.config_file, "--node", node_id)
        self.nodes[node_id] = self.start_java(library, f"node-{node_id}", MAIN_CLASS, *arguments)

    def start_engine(self, library: Path) -> None:
        number = len(self.engines) + 1
        source_file = Path(__file__).with_name("Engine.java")
        name = f"engine-{number}"
        arguments = (self.servers, name, 1000 * number)
        self.engines.append(self.start_java(library, name, source_file, *arguments))

    def fetch_status(self, node_id: int) -> dict[str, Any]:
        """Returns an empty status if the node does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.ports[node_id]['httpPort']}/v1/status", timeout=30) as response:
                return dict(json.load(response))
        except OSError:
            return {}

    def wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            for process in [*self.nodes.values(), *self.engines]:
                assert process.poll() is None, f"{process.args!r} exited with {process.returncode}"
            problems = {node_id: self.fetch_status(node_id).get("problems") for node_id in self.nodes}
            assert time.monotonic() < deadline, f"timed out waiting for {description}; problems={problems}"
            time.sleep(0.1)

    def count_payments(self) -> list[int]:
        counts = []
        for engine in self.engines:
            assert engine.stdin and engine.stdout
            print(file=engine.stdin, flush=True)
            line = engine.stdout.readline()
            assert line, f"{engine.args!r} has failed"
            counts.append(int(line))
        return counts

    def wait_for_payments(self) -> None:
        start_counts = self.count_payments()
        self.wait_until(
            "payments of every engine",
            lambda: all(count >= start + PAYMENTS_PER_STEP for count, start in zip(self.count_payments(), start_counts)),
        )

    def has_expected_formats(self, upgraded_ids: set[int]) -> bool:
        """Fails if a shard has raised its format while a voter, or for a data shard any node, runs the previous release."""
        complete = True
        for status in map(self.fetch_status, upgraded_ids):
            for replica in filter(None, [status.get("metadataShard"), *status["shards"]]):
                expected = 2 if upgraded_ids.issuperset(replica["voters"] if replica["shard"] < 0 else NODE_IDS) else 1
                assert replica["formatVersion"] <= expected, f"upgraded nodes are {upgraded_ids}, but found {replica}"
                complete &= replica["formatVersion"] == expected
        return complete

    def wait_until_healthy(self) -> None:
        self.wait_until("healthy nodes", lambda: all(self.fetch_status(node_id).get("healthy") for node_id in NODE_IDS))

    def restart_node(self, library: Path, node_id: int, wipe: bool = False) -> None:
        """Stops odd nodes with SIGTERM and even ones with SIGKILL. The others commit payments meanwhile."""
        process = self.nodes.pop(node_id)
        if node_id % 2:
            process.terminate()
        else:
            process.kill()
        process.wait(TIMEOUT_SECONDS)
        if wipe:
            shutil.rmtree(self.directory / f"data-{node_id}")
        self.wait_for_payments()
        self.start_node(library, node_id)
        self.wait_until_healthy()

    def upgrade_cluster(self, previous: Path, current: Path) -> None:
        self.run_command(previous, "init", "--config", self.config_file)
        for node_id in NODE_IDS:
            self.start_node(previous, node_id)
        self.wait_until_healthy()
        self.run_command(previous, "config", "set", "snapshotIntervalBytes", 65536, "--servers", self.servers)
        relay = self.start_java(previous, "relay", MAIN_CLASS, "ledger", "relay", "--servers", self.servers)
        self.start_engine(previous)
        self.start_engine(current)
        self.wait_for_payments()
        upgraded_ids: set[int] = set()
        for node_id in NODE_IDS:
            self.restart_node(current, node_id)
            upgraded_ids.add(node_id)
            if len(upgraded_ids) == REPLICA_COUNT:
                # The last old node has only new peers, so it must load their snapshots and records.
                self.restart_node(previous, NODE_IDS[-1], wipe=True)
            self.wait_until("raised formats", lambda: self.has_expected_formats(upgraded_ids))
            self.wait_for_payments()
            print(f"upgraded node {node_id}; checked payments per engine: {self.count_payments()}", flush=True)
        self.wait_until("the instance ID", lambda: all(self.fetch_status(node_id)["instanceId"] for node_id in NODE_IDS))
        assert relay.poll() is None, f"the relay exited with {relay.returncode}"
        relay.kill()
        self.start_engine(previous)
        self.start_engine(current)
        self.wait_for_payments()

    def check_final_state(self, libraries: list[Path]) -> None:
        payment_count = sum(self.count_payments())
        while self.engines:
            engine = self.engines.pop()
            engine.communicate(timeout=2 * TIMEOUT_SECONDS)
            assert engine.returncode == 0, f"{engine.args!r} exited with {engine.returncode}"
        for library in libraries:
            audit = json.loads(self.run_command(library, "ledger", "audit", "--json", "--servers", self.servers))
            assert audit["uncreditedCount"] == 0 and not audit["violations"], audit
            self.wait_until_healthy()
            self.run_command(library, "status", "--servers", self.servers)
        print(f"The upgrade passed: {payment_count} payments were each paid once.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous", type=Path, help="the directory with the jars of the previous release")
    parser.add_argument("current", type=Path, help="the directory with the jars of this release")
    arguments = parser.parse_args()
    # Beside the jars, because /tmp may be a tmpfs, which a node refuses.
    directory = Path(tempfile.mkdtemp(prefix="upgrade-", dir=arguments.current.resolve().parent))
    try:
        with ExitStack() as resources:
            check = UpgradeCheck(directory, resources)
            check.upgrade_cluster(arguments.previous, arguments.current)
            check.check_final_state([arguments.previous, arguments.current])
    except Exception:
        for log_file in sorted(directory.glob("*.log")):
            print(f"{log_file} ends with:", *log_file.read_text().splitlines()[-20:], sep="\n  ", file=sys.stderr)
        raise
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
