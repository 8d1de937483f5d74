"""Starts nodes as separate processes, and speaks HTTP and the documented wire format (docs/wire-format.md) to them."""
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

from script_support import require, run_or_exit, wait_until

BASE_PORT = int(os.environ.get("FENCELOG_BASE_PORT", 28000))
MIN_WIRE_VERSION, MAX_WIRE_VERSION = 3, 5
IS_CONTROL = "--control" in sys.argv
CLASS_PATH = "cli/target/runtime/*"
ERROR_CODES = ("NO_QUORUM LEADER_CHANGED OVERLOADED DISK_FULL OUT_OF_ORDER UNAVAILABLE SHARD_HALTED INVALID_REQUEST "
               "PAYLOAD_MISMATCH UNKNOWN_EPOCH FENCED OFFSET_TRIMMED FORBIDDEN STATE_FULL HISTORY_LOST KEY_EXPIRED").split()
CLIENT_PORT, HTTP_PORT, PEER_PORT, PROBE_PORT = range(4)


def run_check(check):
    """Runs check(), which returns (holds, got, expected), and exits with 0, 1 or 2."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    holds, got, expected = run_or_exit(check)
    print(f"got: {got}; expected: {expected}")
    sys.exit(0 if holds else 1)


def get_port(node, kind):
    return BASE_PORT + 10 * node + kind


def run_cli(*arguments, check=True, timeout=180):
    result = subprocess.run(["bin/fencelog", *map(str, arguments)], capture_output=True, text=True, timeout=timeout)
    require(not check or result.returncode == 0, f"{arguments[:2]} exited {result.returncode}: {result.stderr[-400:]}")
    return result


def deposit_as_client(client_id):
    """Connects to node 1 as client_id and posts a deposit. Returns "posted" or "STATE_FULL"."""
    result = run_cli("ledger", "deposit", 1, 100, "--client-id", client_id, "--timeout", "10s",
                     "--servers", f"127.0.0.1:{get_port(1, CLIENT_PORT)}", check=False)
    output = result.stdout + result.stderr
    print(output.strip())
    require(result.returncode == 0 or "STATE_FULL" in output, f"the deposit of client_id={client_id} exited {result.returncode}")
    return "STATE_FULL" if result.returncode else "posted"


class Cluster:
    """Runs `fencelog init` and `fencelog server` in a temporary directory. heap_mib=None keeps the default heap."""

    def __init__(self, node_count=3, heap_mib=256, tls=False, probe_port=False, **settings):
        self.nodes = list(range(1, node_count + 1))
        self.heap_mib, self.tls, self.probe_port, self.settings = heap_mib, tls, probe_port, settings
        self.processes, self.contexts = {}, {}

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="fencelog-check-"))
        try:
            self.create_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        if os.environ.get("FENCELOG_LOG_DIRECTORY"):
            os.makedirs(os.environ["FENCELOG_LOG_DIRECTORY"], exist_ok=True)
            for log in self.root.glob("*.log"):
                shutil.copy(log, os.environ["FENCELOG_LOG_DIRECTORY"])
        shutil.rmtree(self.root, ignore_errors=True)

    def create_cluster(self):
        self.config, self.certificates = self.root / "fencelog.yaml", self.root / "certs"
        nodes = [{"id": node, "clientPort": get_port(node, CLIENT_PORT), "httpPort": get_port(node, HTTP_PORT),
                  "peerPort": get_port(node, PEER_PORT), "dataDirectory": f"data-{node}",
                  **({"probePort": get_port(node, PROBE_PORT)} if self.probe_port else {})} for node in self.nodes]
        config = {"clusterId": "check", "shards": 1, "replicas": len(nodes), "stateMachine": "log", "nodes": nodes}
        if self.tls:
            run_cli("cert", "create-ca", "--ca-dir", self.certificates)
            self.create_certificate("node", "node", "--host", "127.0.0.1")
            self.create_certificate("admin", "operator")
            config["tls"] = {"ca": "certs/ca.pem", "certificate": "certs/node.pem", "key": "certs/node.key"}
        config.update(self.settings)
        self.shard_count = config["shards"]
        self.config.write_text(json.dumps(config))
        for node in self.nodes:
            run_cli("init", "--config", self.config, "--node", node)
        self.start_nodes(*self.nodes)
        require(self.wait_until_healthy(), f"the cluster is not healthy after 90 s: {self.read_log(1)[-500:]}")

    def create_certificate(self, role, name, *options):
        run_cli("cert", "create", "--ca-dir", self.certificates, "--role", role, "--name", name, *options)

    def start_nodes(self, *nodes):
        options = f"-Xms{self.heap_mib}m -Xmx{self.heap_mib}m" if self.heap_mib else ""
        for node in nodes:
            with open(self.root / f"node-{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(
                    ["bin/fencelog", "server", "--config", self.config, "--node", str(node)],
                    stdout=log, stderr=log, env={**os.environ, "FENCELOG_JAVA_OPTS": options})

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait()

    def wait_until_healthy(self, timeout=90):
        def is_healthy(node):
            status, body = self.call_node(node, "/v1/status")
            return status == 200 and body["healthy"] and body["health"] == "normal"
        return wait_until(lambda: all(map(is_healthy, self.nodes)), timeout)

    def read_log(self, node):
        return (self.root / f"node-{node}.log").read_text(errors="replace")

    def find_exited_nodes(self):
        """Returns the exit status and the first fatal log line of each node whose process has ended."""
        exits = {}
        for node, process in self.processes.items():
            if process.poll() is not None:
                text = self.read_log(node)
                start_index = max(0, text.rfind("FATAL"), text.rfind("Terminating due to"))
                lines = [line for line in text[start_index:].splitlines() if "Error" in line or "Exception" in line]
                exits[node] = f"status {process.returncode}: {lines[0][:170] if lines else ''}"
        return exits

    def get_tls_context(self, identity):
        if identity not in self.contexts:
            context = ssl.create_default_context(cafile=self.certificates / "ca.pem")
            context.load_cert_chain(self.certificates / f"{identity}.pem", self.certificates / f"{identity}.key")
            self.contexts[identity] = context
        return self.contexts[identity]

    def open_socket(self, node, kind, identity="operator", timeout=10, receive_buffer_bytes=None):
        connection = socket.socket()
        if receive_buffer_bytes:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(timeout)
        connection.connect(("127.0.0.1", get_port(node, kind)))
        if self.tls and kind != PROBE_PORT:
            return self.get_tls_context(identity).wrap_socket(connection, server_hostname="127.0.0.1")
        return connection

    def open_http(self, node, identity="operator", timeout=10):
        if self.tls:
            return http.client.HTTPSConnection("127.0.0.1", get_port(node, HTTP_PORT), timeout=timeout,
                                               context=self.get_tls_context(identity))
        return http.client.HTTPConnection("127.0.0.1", get_port(node, HTTP_PORT), timeout=timeout)

    def call_node(self, node, path, body=None, method=None, identity="operator", timeout=10, headers=None):
        connection = self.open_http(node, identity, timeout)
        try:
            return call_http(connection, path, body, method, headers)
        finally:
            connection.close()

    def call_until_ok(self, node, path, body=None, timeout=30, **options):
        deadline = time.monotonic() + timeout
        while True:
            status, reply = self.call_node(node, path, body, **options)
            if status == 200:
                return reply
            require(time.monotonic() < deadline, f"node={node} path={path}: {status} {reply} after {timeout} s")
            time.sleep(0.05)

    def find_leader(self, shard=0, node=1):
        def read_leader():
            replicas = self.call_until_ok(node, "/v1/status")["shards"]
            return next(replica["leader"] for replica in replicas if replica["shard"] == shard)
        return wait_until(read_leader, 30)

    def set_setting(self, key, value):
        version = self.call_until_ok(1, "/v1/cluster")["version"]
        self.call_until_ok(1, f"/v1/config/{key}?expectedVersion={version}", {"value": str(value)}, method="PUT")

    def find_key(self, shard):
        return next(str(number) for number in range(1, 10**6) if zlib.crc32(str(number).encode()) % self.shard_count == shard)


def call_http(connection, path, body=None, method=None, headers=None):
    try:
        connection.request(method or ("GET" if body is None else "POST"), path,
                           None if body is None else json.dumps(body), headers or {})
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if text.startswith("{") else text
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return 0, {"error": repr(error)}


def encode_message(template_id, fixed=b"", *fields):
    fields = [field.encode() if isinstance(field, str) else field for field in fields]
    return (struct.pack("<HHHH", len(fixed), template_id, 19526, 3) + fixed
            + b"".join(struct.pack("<I", len(field)) + field for field in fields))


def encode_frame(messages):
    return struct.pack("<I", len(messages)) + messages


def encode_hello(node_id=0, cluster_id=""):
    return encode_message(1, struct.pack("<iibiqqiiqqbb", MIN_WIRE_VERSION, node_id, 0, MAX_WIRE_VERSION, 0, 0, 0, 0, 0, 0, 0, 0), cluster_id)


def encode_call(call_id, shard, request):
    return encode_message(2, struct.pack("<qi", call_id, shard)) + request


def encode_batch(client_id, epoch, first_sequence, records):
    return (struct.pack("<qqhb", epoch, first_sequence, len(records), len(client_id)) + client_id.encode()
            + b"".join(struct.pack("<hi", len(key), len(payload)) + key + payload for key, payload in records))


def encode_append(client_id, epoch, first_sequence, records):
    return encode_message(100, b"", encode_batch(client_id, epoch, first_sequence, records))


def encode_resolve(client_id, epoch, first_sequence, count):
    return encode_message(102, struct.pack("<qqib", epoch, first_sequence, count, 0), client_id, b"", "")


def encode_read(from_offset, max_records=100, max_bytes=1 << 20, wait_millis=0, generation=0):
    return encode_message(103, struct.pack("<qiiiq", from_offset, max_records, max_bytes, wait_millis, generation))


class WireClient:
    """One connection to a client port."""
    REPLY_NAMES = {200: "Applied", 201: "Value", 202: "Done", 204: "Epoch", 205: "Verdicts", 206: "Entries", 207: "ShardInfo"}

    def __init__(self, cluster, node, **options):
        self.socket = cluster.open_socket(node, CLIENT_PORT, **options)
        self.call_id = 0x5A5A_0000_0000
        self.socket.sendall(encode_frame(encode_hello()))
        self.read_frame()

    def read_exactly(self, byte_count):
        data = bytearray()
        while len(data) < byte_count:
            chunk = self.socket.recv(byte_count - len(data))
            if not chunk:
                raise ConnectionError("the node closed the connection")
            data += chunk
        return bytes(data)

    def read_frame(self):
        return self.read_exactly(struct.unpack("<I", self.read_exactly(4))[0])

    def send_requests(self, shard, requests):
        first_id, self.call_id = self.call_id + 1, self.call_id + len(requests)
        self.socket.sendall(encode_frame(b"".join(
            encode_call(first_id + index, shard, request) for index, request in enumerate(requests))))

    def call_shard(self, shard, request):
        """Returns the name of the reply or its error code, and the reply's bytes or its message."""
        self.send_requests(shard, [request])
        marker = encode_message(3, struct.pack("<q", self.call_id))
        while True:
            frame = self.read_frame()
            index = frame.find(marker)
            if index >= 0:
                reply = frame[index + len(marker):]
                block_length, template_id = struct.unpack_from("<HH", reply)
                if template_id != 203:
                    return self.REPLY_NAMES[template_id], reply[8:]
                length = struct.unpack_from("<I", reply, 8 + block_length)[0]
                return ERROR_CODES[reply[8]], reply[12 + block_length:12 + block_length + length].decode()

    def close(self):
        self.socket.close()
