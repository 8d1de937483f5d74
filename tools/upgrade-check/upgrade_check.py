"""Stops real nodes of an earlier release under load, starts them on this one, and checks every payment."""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

# With more nodes than replicas, each node stores only some shards.
NODE_IDS = (1, 2, 3, 4)
REPLICA_COUNT = 3
SHARD_COUNT = 6
ENGINE_COUNT = 2
FORMAT_VERSION = 5
# The releases whose Java clients a node of this release serves.
SERVED_CLIENT_VERSIONS = ("0.5.0",)
PAYMENTS_PER_STEP = 1500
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
        return self.start_process(log_name, *command, "-cp", f"{library}/*", *arguments)

    def start_process(self, log_name: str, *command: object) -> subprocess.Popen[str]:
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            output = subprocess.PIPE if log_name.startswith(("engine", "command")) else log_file
            process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=output, stderr=log_file, text=True)
        self.resources.callback(process.wait)
        self.resources.callback(process.kill)
        return process

    def run_command(self, library: Path, *arguments: object) -> str:
        process = self.start_java(library, "command", MAIN_CLASS, *arguments)
        output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == 0, f"{arguments} exited with {process.returncode}: {output}"
        return output

    def start_engines(self, library: Path) -> None:
        source_file = Path(__file__).with_name("Engine.java")
        for number in range(1, ENGINE_COUNT + 1):
            name = f"engine-{number}"
            self.engines.append(self.start_java(library, name, source_file, self.servers, name, 1000 * number, self.directory))

    def start_keyed_engines(self, library: Path) -> None:
        source_file = Path(__file__).with_name("KeyedEngine.java")
        self.engines.append(self.start_java(library, "engine-keyed", source_file, self.servers, "engine-keyed", 9000))
        http_ports = [ports["httpPort"] for ports in self.ports.values()]
        http_engine = Path(__file__).with_name("http_engine.py")
        self.engines.append(self.start_process("engine-http", sys.executable, http_engine, 9500, *http_ports))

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

    def has_format(self, format_version: int) -> bool:
        return all(
            replica["formatVersion"] == format_version
            for status in map(self.fetch_status, NODE_IDS)
            for replica in filter(None, [status.get("metadataShard"), *status["shards"]])
        )

    def wait_until_healthy(self) -> None:
        self.wait_until("healthy nodes", lambda: all(self.fetch_status(node_id).get("healthy") for node_id in NODE_IDS))

    def stop_nodes(self, node_ids: Iterable[int]) -> None:
        """Stops odd nodes with SIGTERM and even ones with SIGKILL."""
        processes = {node_id: self.nodes.pop(node_id) for node_id in node_ids}
        for node_id, process in processes.items():
            process.send_signal(signal.SIGTERM if node_id % 2 else signal.SIGKILL)
        for process in processes.values():
            process.wait(TIMEOUT_SECONDS)

    def start_nodes(self, library: Path, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            arguments = ("server", "--config", self.config_file, "--node", node_id)
            self.nodes[node_id] = self.start_java(library, f"node-{node_id}", MAIN_CLASS, *arguments)
        self.wait_until_healthy()

    def start_cluster(self, library: Path) -> None:
        self.run_command(library, "init", "--config", self.config_file)
        self.start_nodes(library, NODE_IDS)
        self.run_command(library, "config", "set", "snapshotIntervalBytes", 65536, "--servers", self.servers)
        self.start_engines(library)

    def upgrade_cluster(self, previous_version: str, previous: Path, current: Path) -> None:
        self.start_cluster(previous)
        clients = list(self.engines)
        if previous_version == "0.3.0":
            clients.append(self.start_java(previous, "relay", MAIN_CLASS, "ledger", "relay", "--servers", self.servers))
        keeps_clients = previous_version in SERVED_CLIENT_VERSIONS
        if keeps_clients:
            self.start_keyed_engines(previous)
        self.wait_for_payments()
        self.stop_nodes(NODE_IDS)
        if not keeps_clients:
            self.engines.clear()
            for client in clients:
                client.kill()
                client.wait(TIMEOUT_SECONDS)

        self.start_nodes(current, NODE_IDS)
        self.wait_until("raised formats", lambda: self.has_format(FORMAT_VERSION))
        self.wait_until("the instance ID", lambda: all(self.fetch_status(node_id)["instanceId"] for node_id in NODE_IDS))
        if not keeps_clients:
            self.check_client_refused(previous)
            self.start_engines(current)
        self.wait_for_payments()
        # An empty node fetches the records that the earlier release wrote.
        self.stop_nodes(NODE_IDS[-1:])
        shutil.rmtree(self.directory / f"data-{NODE_IDS[-1]}")
        self.start_nodes(current, NODE_IDS[-1:])
        self.wait_for_payments()

    def check_client_refused(self, library: Path) -> None:
        process = self.start_java(library, "refused", MAIN_CLASS, "ledger", "balance", 1000, "--servers", self.servers)
        assert process.wait(TIMEOUT_SECONDS) != 0, "a client of the earlier release was served"
        output = (self.directory / "refused.log").read_text()
        assert "upgrade the older side" in output, output

    def check_final_state(self, library: Path) -> None:
        payment_count = sum(self.count_payments())
        while self.engines:
            engine = self.engines.pop()
            engine.communicate(timeout=2 * TIMEOUT_SECONDS)
            assert engine.returncode == 0, f"{engine.args!r} exited with {engine.returncode}"
        audit = json.loads(self.run_command(library, "ledger", "audit", "--json", "--servers", self.servers))
        assert audit["uncreditedCount"] == 0 and not audit["violations"], audit
        self.wait_until_healthy()
        self.run_command(library, "status", "--servers", self.servers)
        print(f"The upgrade passed: {payment_count} payments were each paid once.")


@contextmanager
def open_check(library: Path) -> Iterator[UpgradeCheck]:
    """After a failure, prints the end of each log, and keeps the directory."""
    # Beside the jars, because /tmp may be a tmpfs, which a node refuses.
    directory = Path(tempfile.mkdtemp(prefix="upgrade-", dir=library.resolve().parent))
    try:
        with ExitStack() as resources:
            yield UpgradeCheck(directory, resources)
    except Exception:
        for log_file in sorted(directory.glob("*.log")):
            print(f"{log_file} ends with:", *log_file.read_text().splitlines()[-20:], sep="\n  ", file=sys.stderr)
        raise
    shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the previous release")
    parser.add_argument("previous", type=Path, help="the directory with the jars of the previous release")
    parser.add_argument("current", type=Path, help="the directory with the jars of this release")
    arguments = parser.parse_args()
    with open_check(arguments.current) as check:
        check.upgrade_cluster(arguments.version, arguments.previous, arguments.current)
        check.check_final_state(arguments.current)


if __name__ == "__main__":
    main()
