"""Controls the processes, data directories and fault proxy of a local cluster."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from math import inf
from pathlib import Path
from threading import Event

from .client import RecordingClient
from .history import LoadEvent, History, Interval, IntervalKind, Json

LAUNCHER = Path(__file__).resolve().parents[3] / "bin" / "fencelog"
ARCHIVE_LOCATION = "archive"
ZONE_COUNT = 3
WAIT_TIMEOUT_SECONDS = 120
COMMAND_TIMEOUT_SECONDS = 600


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.1)


def read_process_state(pid: int) -> str:
    """Returns the state letter of `ps`, or an empty string once every thread has exited."""
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True).stdout.strip()
    return "" if state.startswith("Z") and "l" not in state else state[:1]


def read_start_time(pid: int) -> float:
    """Returns when the process started, on the clock of `time.monotonic`."""
    start_ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
    return time.monotonic() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_ticks / os.sysconf("SC_CLK_TCK")


def is_started(status: Json) -> bool:
    """Returns whether a node has no problem but closed shards, which it reports after a restore."""
    return "problems" in status and all("keys reconcile" in problem for problem in status["problems"])


class Cluster:
    def __init__(
        self, directory: Path, base_port: int, history: History, old_launcher: Path | None, node_count: int = 5
    ) -> None:
        """With `old_launcher`, nodes and commands use that release until `switch_release`."""
        self.directory = directory
        self.history = history
        self.nodes = list(range(1, node_count + 1))
        self.launcher = old_launcher or LAUNCHER
        self.upgrade_time = -inf
        self.heavy_load_requested = Event()
        # Set once every shard runs this release's ledger.
        self.has_current_ledger = Event()
        self.base_port = base_port
        self._node_ids = count(node_count + 1)
        self._cluster_id = ""

    def create_client(self) -> RecordingClient:
        return RecordingClient(self.history, self.base_port)

    def get_zone(self, node: int) -> str:
        return f"zone-{(node - 1) % ZONE_COUNT + 1}" if self.history.has_zones else ""

    def survives_zone_loss(self, nodes: list[int]) -> bool:
        return not self.history.has_zones or 2 * max(Counter(map(self.get_zone, nodes)).values()) < len(nodes)

    @property
    def runs_old_release(self) -> bool:
        return self.launcher != LAUNCHER

    def switch_release(self) -> None:
        """Makes nodes and commands use this checkout. All nodes must be stopped."""
        self.launcher = LAUNCHER
        self.upgrade_time = time.monotonic()

    def build_command(self, arguments: str) -> list[str]:
        return [str(self.launcher), *arguments.split(), "--dir", str(self.directory)]

    def run_command(self, arguments: str) -> str:
        command = self.build_command(arguments)
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
        if result.returncode != 0:
            raise RuntimeError(f"`fencelog {arguments}` exited {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    @contextmanager
    def run_nodes(self, options: str) -> Iterator[None]:
        self.run_command(f"cluster up --nodes {len(self.nodes)} --heap 256 --base-port {self.base_port} {options}")
        try:
            wait_until("every node has started", lambda: all(map(is_started, self.fetch_statuses())))
            self._cluster_id = self.history.select_successes("status")[0].reply["clusterId"]
            yield
        finally:
            self.run_command("cluster down")

    def configure_archive(self) -> None:
        with self.stop_nodes(self.nodes, signal.SIGTERM), open(self.directory / "cluster.yaml", "a") as config_file:
            print(f"archive: {self.directory / ARCHIVE_LOCATION}", file=config_file)
        self.wait_until_healthy()

    def fetch_statuses(self) -> list[Json]:
        client = self.create_client()
        return [client.send_call("status", node, "GET /v1/status", {}).reply for node in self.nodes]

    def wait_until_healthy(self) -> None:
        wait_until("every node is healthy", lambda: all(status.get("healthy") for status in self.fetch_statuses()))

    def wait_until_credited(self) -> None:
        wait_until(
            "every payee is paid", lambda: json.loads(self.run_command("ledger audit --json"))["uncreditedCount"] == 0
        )

    def wait_until_heavy_load(self) -> None:
        wait_until("every node is under heavy load", lambda: all(map(self._is_under_heavy_load, self.nodes)))

    @contextmanager
    def record_interval(self, kind: IntervalKind, nodes: Iterable[int] = ()) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self.history.intervals.append(Interval(kind, list(nodes), start, time.monotonic()))

    @contextmanager
    def record_restart_outage(self, nodes: list[int]) -> Iterator[None]:
        """Records an outage that ends when the last process of `nodes` starts, so start-up counts toward the 5 s."""
        start = time.monotonic()
        end = inf
        try:
            yield
            end = max(read_start_time(pid) for pid in self._read_pids(nodes))
        finally:
            self.history.intervals.append(Interval("outage", [], start, min(end, time.monotonic())))

    @contextmanager
    def stop_nodes(self, nodes: list[int], stop_signal: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        """Ends the processes of `nodes`. Leaving the context starts them, and waits until they answer status."""
        with self.record_interval("node_down", nodes):
            pids = self._send_signal(nodes, stop_signal)
            if stop_signal == signal.SIGKILL:
                self.count_load_event("kills", nodes)
            wait_until(f"nodes {nodes} exit", lambda: not any(map(read_process_state, pids)))
            yield
            with ThreadPoolExecutor(len(nodes)) as executor:
                list(executor.map(self.run_command, [f"cluster start-node {node}" for node in nodes]))

    @contextmanager
    def pause_nodes(self, nodes: list[int]) -> Iterator[None]:
        with self.record_interval("node_down", nodes):
            pids = self._send_signal(nodes, signal.SIGSTOP)
            try:
                wait_until(f"nodes {nodes} pause", lambda: all(read_process_state(pid) == "T" for pid in pids))
                yield
            finally:
                self._send_signal(nodes, signal.SIGCONT)

    @contextmanager
    def impair_links(
        self, links: Iterable[tuple[int, int]], action: str = "IMPAIR", drop_percent: int = 0, delay_millis: int = 0
    ) -> Iterator[None]:
        """Adds a rule to the fault proxy, which ends it when the control connection closes."""
        rule = {
            "action": action,
            "links": [{"fromNodeId": sender, "toNodeId": receiver} for sender, receiver in links],
            "trafficClasses": ["CONTROL", "REPLICATION", "BULK"],
            "delayMillis": delay_millis,
            "dropPercent": drop_percent,
        }
        address = ("127.0.0.1", self.base_port)
        with socket.create_connection(address, WAIT_TIMEOUT_SECONDS) as control, control.makefile("rw") as stream:
            print(json.dumps({"clusterId": self._cluster_id, "rule": rule}), file=stream, flush=True)
            if (reply := stream.readline().strip()) != "accepted":
                raise RuntimeError(f"the fault proxy refused rule={rule}: {reply}")
            yield

    @contextmanager
    def delay_disk(self, node: int, delay_millis: int) -> Iterator[None]:
        path = self._get_path(node, "disk-delay-millis")
        path.write_text(str(delay_millis))
        yield
        path.write_text("0")

    def replace_node(self, old_node: int) -> None:
        new_node = next(node for node in self._node_ids if self.get_zone(node) == self.get_zone(old_node))
        with self.record_interval("node_down", [old_node]):
            self.run_command(f"node replace {old_node} {new_node} --wait {WAIT_TIMEOUT_SECONDS}s")
            self.nodes = [node for node in self.nodes if node != old_node] + [new_node]

    def add_nodes(self, node_count: int, fault: Callable[[], None]) -> None:
        new_nodes = [next(self._node_ids) for _ in range(node_count)]
        self._change_nodes("add", new_nodes, fault)
        self.nodes = self.nodes + new_nodes

    def remove_nodes(self, old_nodes: list[int], fault: Callable[[], None]) -> None:
        with self.record_interval("node_down", old_nodes):
            self._change_nodes("remove", old_nodes, fault)
            self.nodes = [node for node in self.nodes if node not in old_nodes]

    def _change_nodes(self, action: str, nodes: list[int], fault: Callable[[], None]) -> None:
        """Runs one command for all `nodes` beside `fault`, which may make the cluster refuse it. It is then repeated."""
        arguments = f"node {action} {' '.join(map(str, nodes))} --wait {WAIT_TIMEOUT_SECONDS}s"
        with ThreadPoolExecutor(1) as executor:
            change = executor.submit(self.run_command, arguments)
            fault()
        if error := change.exception():
            print(f"repeating after: {error}", file=sys.stderr)
            self.wait_until_healthy()
            self.run_command(arguments)

    def wipe_data(self, node: int) -> None:
        self.count_load_event("wipes", self.nodes)
        shutil.rmtree(self._get_path(node, "data"))

    def count_load_event(self, event: LoadEvent, nodes: list[int]) -> None:
        """Counts `event` if one of `nodes` is under heavy load."""
        if any(map(self._is_under_heavy_load, nodes)):
            self.history.load_events.append(event)

    def back_up_data(self, node: int) -> None:
        shutil.copytree(self._get_path(node, "data"), self._get_path(node, "backup"))

    def restore_data(self, node: int, keep_identity: bool = False) -> None:
        """With `keep_identity`, the identity and marker files keep their inodes, as after a volume rollback."""
        data, backup = self._get_path(node, "data"), self._get_path(node, "backup")
        if keep_identity:
            for current, restored in zip(data.glob("marker_*"), backup.glob("marker_*"), strict=False):
                current.rename(data / restored.name)
        for name in {path.name for path in [*data.iterdir(), *backup.iterdir()]}:
            if keep_identity and name.startswith(("identity_", "marker_")):
                continue
            if (backup / name).exists():
                (backup / name).replace(data / name)
            else:
                (data / name).unlink()
        shutil.rmtree(backup)

    def _is_under_heavy_load(self, node: int) -> bool:
        """Returns whether the node filled a WAL file lately. A prepared file has no header, and any may vanish.

        A child process lists the files: this thread would wait for the GIL after each entry, until they are recycled.
        """
        selection = [str(self._get_path(node, "data")), "-name", "wal*", "-newermt", "5 seconds ago"]
        headers = subprocess.run(["find", *selection, "-exec", "head", "-qc4", "{}", "+"], capture_output=True).stdout
        return headers.count(b"FLOG") > 1

    def _get_path(self, node: int, name: str) -> Path:
        return self.directory / f"node-{node}" / name

    def _read_pids(self, nodes: list[int]) -> list[int]:
        return [int(self._get_path(node, "pid").read_text()) for node in nodes]

    def _send_signal(self, nodes: list[int], signal_number: signal.Signals) -> list[int]:
        pids = self._read_pids(nodes)
        for node, pid in zip(nodes, pids, strict=True):
            if not read_process_state(pid):
                raise RuntimeError(f"node={node} exited unexpectedly; see its server.log")
        for pid in pids:
            os.kill(pid, signal_number)
        return pids
