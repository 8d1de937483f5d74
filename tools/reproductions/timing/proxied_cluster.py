"""Runs `fencelog server` processes behind a TCP fault proxy, with HTTP writers that record every acknowledgement."""
import asyncio
import collections
import itertools
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
import zlib
from pathlib import Path

from script_support import SetupError

BASE_PORT = int(os.environ.get("FENCELOG_BASE_PORT", 30000))
HOST = "127.0.0.1"
CLIENTS = 0  # The node ID in the Hello of a Java client.
HELLO_NODE_ID_OFFSET = 16  # The frame length, the message header and minWireVersion precede it.
REQUEST_TIMEOUT_SECONDS = 2
MAX_QUEUED_BYTES = 4 << 20


class Link:
    """The faults of all traffic from one node to another."""

    def __init__(self):
        self.clear_faults()

    def clear_faults(self):
        self.delay_seconds = 0
        self.drop_probability = 0  # Applies to whole frames after the Hello.
        self.is_blocked = False  # Frames wait, as TCP retransmits them after a partition.
        self.bytes_per_second = 0


class Relay(asyncio.Protocol):
    """Reads frames from one socket, and writes them to the socket of `peer`."""

    def __init__(self, connection):
        self.connection = connection
        self.transport = self.peer = self.link = self.timer = None
        self.buffer = bytearray()
        self.frames = collections.deque()
        self.frame_count = self.queued_bytes = self.transmit_end_time = 0

    def connection_made(self, transport):
        self.transport = transport
        self.peer.forward_frames()

    def data_received(self, data):
        if self.connection.is_discarding:
            return
        self.buffer += data
        while len(self.buffer) >= 4 and len(self.buffer) >= (size := 4 + struct.unpack_from("<i", self.buffer)[0]):
            frame = bytes(self.buffer[:size])
            del self.buffer[:size]
            if self.link is None:
                self.connection.select_links(frame)
            self.frame_count += 1
            if self.frame_count == 1 or random.random() >= self.link.drop_probability:
                self.queue_frame(frame)
        self.forward_frames()

    def queue_frame(self, frame):
        rate = self.link.bytes_per_second
        step = 8192 if rate else len(frame)
        for start in range(0, len(frame), step):
            part = frame[start:start + step]
            self.transmit_end_time = max(time.monotonic(), self.transmit_end_time) + len(part) / rate if rate else time.monotonic()
            self.frames.append((time.monotonic(), self.transmit_end_time, part))
        self.queued_bytes += len(frame)

    def connection_lost(self, error):
        self.frames.append((time.monotonic(), 0, None))
        self.forward_frames()

    def forward_frames(self):
        if self.timer:
            self.timer.cancel()
            self.timer = None
        link = self.link or Link()
        while self.frames and self.peer.transport and not link.is_blocked and not self.connection.is_discarding:
            arrival_time, transmit_end_time, frame = self.frames[0]
            wait_seconds = (transmit_end_time if link.bytes_per_second else arrival_time) + link.delay_seconds - time.monotonic()
            if wait_seconds > 0:
                self.timer = asyncio.get_running_loop().call_later(wait_seconds, self.forward_frames)
                break
            self.frames.popleft()
            if frame is None:
                self.connection.close_sockets()
                return
            self.queued_bytes -= len(frame)
            if not self.peer.transport.is_closing():
                self.peer.transport.write(frame)
        if self.transport and not self.transport.is_closing():
            (self.transport.pause_reading if self.queued_bytes > MAX_QUEUED_BYTES else self.transport.resume_reading)()


class ProxiedConnection:
    def __init__(self, cluster, target, port):
        self.cluster, self.target, self.port = cluster, target, port
        self.source = self.traffic_class = None
        self.is_discarding = False
        self.inbound, self.outbound = Relay(self), Relay(self)
        self.inbound.peer, self.outbound.peer = self.outbound, self.inbound

    def select_links(self, hello):
        self.source, self.traffic_class = struct.unpack_from("<iB", hello, HELLO_NODE_ID_OFFSET)
        self.inbound.link = self.cluster.links[self.source, self.target]
        self.outbound.link = self.cluster.links[self.target, self.source]
        self.cluster.connections.add(self)
        self.cluster.start_task(self.connect_target())

    async def connect_target(self):
        try:
            await asyncio.get_running_loop().create_connection(lambda: self.outbound, HOST, self.port)
        except OSError:
            self.close_sockets()

    def close_sockets(self):
        self.cluster.connections.discard(self)
        for relay in (self.inbound, self.outbound):
            if relay.transport:
                relay.transport.close()


class HttpConnection:
    def __init__(self, node, link=None):
        """The delay of `link` applies to each request and to each reply."""
        self.node, self.link, self.streams = node, link or Link(), None

    async def send_request(self, path, body=None, timeout=REQUEST_TIMEOUT_SECONDS, method=None):
        """Returns (status, reply). Status 0 means that no reply arrived."""
        try:
            async with asyncio.timeout(timeout):
                self.streams = self.streams or await asyncio.open_connection(HOST, BASE_PORT + 10 * self.node + 1)
                reader, writer = self.streams
                await asyncio.sleep(self.link.delay_seconds)
                content = b"" if body is None else json.dumps(body).encode()
                writer.write(f"{method or ('GET' if body is None else 'POST')} {path} HTTP/1.1\r\nHost: localhost\r\n"
                             f"Content-Length: {len(content)}\r\n\r\n".encode() + content)
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                await asyncio.sleep(self.link.delay_seconds)
                length = int(head.split(b"content-length:")[1].split(b"\r")[0])
                return int(head.split()[1]), json.loads(await reader.readexactly(length))
        except (OSError, EOFError, TimeoutError) as error:
            self.close_socket()
            return 0, {"error": type(error).__name__}

    def close_socket(self):
        if self.streams:
            self.streams[1].close()
        self.streams = None


async def call_node(node, path, body=None, **options):
    connection = HttpConnection(node)
    try:
        return await connection.send_request(path, body, **options)
    finally:
        connection.close_socket()


class Cluster:
    def __init__(self, shard_count=5, node_count=5, replica_count=5, heap_mib=256, java_options="", **settings):
        self.nodes, self.shards = range(1, node_count + 1), range(shard_count)
        self.settings = {"clusterId": "liveness", "shards": shard_count, "replicas": replica_count, "stateMachine": "ledger", **settings}
        self.java_options = f"-Xms{heap_mib}m -Xmx{heap_mib}m {java_options}"
        self.links = collections.defaultdict(Link)
        self.connections, self.tasks, self.processes, self.servers = set(), set(), {}, []
        self.acknowledgements = collections.defaultdict(list)  # shard -> [(reply time, node, send time)]
        self.failures = []
        self.idle_connections = collections.defaultdict(list)

    async def __aenter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="fencelog-liveness-"))
        self.config = self.root / "fencelog.yaml"
        return self

    async def __aexit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        for task in list(self.tasks):
            task.cancel()
        for server in self.servers:
            server.close()
        if log_directory := os.environ.get("FENCELOG_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.root.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.root, ignore_errors=True)

    async def start_cluster(self):
        nodes = []
        for node in self.nodes:
            port = BASE_PORT + 10 * node
            nodes.append({"id": node, "clientPort": port + 5, "httpPort": port + 1, "peerPort": port + 7,
                          "listen": {"clientPort": port, "peerPort": port + 2}, "dataDirectory": f"data-{node}"})
            for node_port in (port, port + 2):
                self.servers.append(await asyncio.get_running_loop().create_server(
                    lambda node=node, node_port=node_port: ProxiedConnection(self, node, node_port).inbound, HOST, node_port + 5))
        self.config.write_text(json.dumps({**self.settings, "nodes": nodes}))
        commands = [subprocess.Popen(["bin/fencelog", "init", "--config", self.config, "--node", str(node)],
                                     stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for node in self.nodes]
        for command in commands:
            output, _ = await asyncio.to_thread(command.communicate)
            if command.returncode:
                raise SetupError(f"init exited with {command.returncode}: {output[-300:]}")
        self.start_nodes(*self.nodes)
        await self.wait_until_normal()

    def start_task(self, coroutine):
        task = asyncio.ensure_future(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def start_nodes(self, *nodes):
        for node in nodes:
            with open(self.root / f"node-{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(
                    ["bin/fencelog", "server", "--config", self.config, "--node", str(node)], stdout=log, stderr=log,
                    env={**os.environ, "FENCELOG_JAVA_OPTS": self.java_options})

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    async def kill_nodes(self, *nodes):
        self.signal_nodes(signal.SIGKILL, *nodes)
        for node in nodes:
            await asyncio.to_thread(self.processes[node].wait)

    def set_faults(self, pairs, **faults):
        """Sets attributes of the `Link` of each (source, target). Without `faults`, clears them."""
        for pair in pairs:
            vars(self.links[pair]).update(faults) if faults else self.links[pair].clear_faults()
        for connection in list(self.connections):
            connection.inbound.forward_frames()
            connection.outbound.forward_frames()

    def list_pairs(self, first_nodes, second_nodes=None):
        """Returns both directions of each link between the two groups. The second defaults to all nodes."""
        pairs = {(first, second) for first in first_nodes for second in second_nodes or self.nodes if first != second}
        return pairs | {pair[::-1] for pair in pairs}

    async def wait_until_normal(self, nodes=None, timeout=60):
        deadline = time.monotonic() + timeout
        for node in nodes or self.nodes:
            while (reply := (await call_node(node, "/v1/status"))[1]).get("health") != "normal":
                if time.monotonic() > deadline:
                    raise SetupError(f"node={node} is not normal after timeout={timeout} s: {str(reply)[:400]}")
                await asyncio.sleep(0.1)

    async def get_leaders(self, node):
        return {replica["shard"]: replica["leader"] for replica in (await call_node(node, "/v1/status"))[1]["shards"]}

    def find_account(self, shard):
        return next(account for account in itertools.count(1) if zlib.crc32(str(account).encode()) % len(self.shards) == shard)

    def start_writers(self, interval_seconds=0.2, nodes=None):
        """Starts one writer for each shard and node, so that a write succeeds as soon as any node can serve it."""
        return [self.start_task(self.run_writer(shard, node, interval_seconds)) for shard in self.shards for node in nodes or self.nodes]

    async def run_writer(self, shard, node, interval_seconds):
        connection, account = HttpConnection(node), self.find_account(shard)
        while True:
            await asyncio.sleep(interval_seconds * random.uniform(0.5, 1.5))
            send_time = time.monotonic()
            status, reply = await connection.send_request(
                "/v1/ledger/deposits", {"idempotencyKey": uuid.uuid4().hex, "account": account, "amount": 1})
            if status == 200:
                self.acknowledgements[shard].append((time.monotonic(), node, send_time))
            else:
                self.failures.append((time.monotonic(), shard, node, send_time, status, reply))

    def start_open_loop_load(self, writes_per_second_and_shard):
        """Starts writes at a fixed rate, whether or not earlier ones have ended."""
        async def submit_writes():
            for shard in itertools.cycle(self.shards):
                await asyncio.sleep(1 / (writes_per_second_and_shard * len(self.shards)))
                self.start_task(self.write_with_retries(shard))

        self.start_task(submit_writes())

    async def write_with_retries(self, shard):
        """Repeats one write under its idempotency key, through one node after another, until each has had two attempts."""
        body = {"idempotencyKey": uuid.uuid4().hex, "account": self.find_account(shard), "amount": 1}
        send_time = time.monotonic()
        for node in 2 * random.sample(self.nodes, len(self.nodes)):
            pool = self.idle_connections[node]
            connection = pool.pop() if pool else HttpConnection(node, self.links[CLIENTS, node])
            status, reply = await connection.send_request("/v1/ledger/deposits", body)
            pool.append(connection)
            if status == 200:
                self.acknowledgements[shard].append((time.monotonic(), node, send_time))
                return
            self.failures.append((time.monotonic(), shard, node, send_time, status, reply))
            await asyncio.sleep(0.05)

    def get_longest_stall(self, start_time, end_time, nodes=None):
        """Returns (seconds, shard) of the longest interval within the two times in which a shard acknowledged no write."""
        stalls = []
        for shard in self.shards:
            times = [start_time, *(reply_time for reply_time, node, _ in self.acknowledgements[shard]
                                   if start_time < reply_time < end_time and (nodes is None or node in nodes)), end_time]
            stalls.append((round(max(later - earlier for earlier, later in itertools.pairwise(times)), 2), shard))
        return max(stalls)

    async def wait_for_writes(self, start_time, timeout):
        """Waits until every shard has acknowledged a write that was sent after `start_time`. Returns whether all did."""
        while time.monotonic() < start_time + timeout:
            if all(any(send_time > start_time for _, _, send_time in self.acknowledgements[shard][-100:]) for shard in self.shards):
                return True
            await asyncio.sleep(0.05)
        return False


def run_check(check):
    """Runs the coroutine function `check(is_control)`, which returns (holds, last line), and exits with 0, 1 or 2."""
    async def run_until_signal():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        return await check("--control" in sys.argv[1:])

    try:
        holds, summary = asyncio.run(run_until_signal())
    except (Exception, asyncio.CancelledError) as error:
        traceback.print_exc()
        print(f"got: a failed set-up, {error!r}; expected: a running cluster")
        sys.exit(2)
    print(summary)
    sys.exit(0 if holds else 1)
