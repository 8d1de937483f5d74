"""A proxy for the client ports whose connections share one link of limited bandwidth. It drops no bytes."""
import socket
import threading
import time

from client_support import close_socket, get_client_port, get_proxy_port

CHUNK_BYTES = 16384


class RateLimiter:
    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.lock = threading.Lock()
        self.next_send_time = 0.0
        self.byte_count = 0

    def acquire_bytes(self, byte_count):
        with self.lock:
            self.byte_count += byte_count
            self.next_send_time = max(self.next_send_time, time.monotonic() - 0.02) + byte_count / self.bytes_per_second
            delay = self.next_send_time - time.monotonic()
        if delay > 0:
            time.sleep(delay)


class SharedLinkProxy:
    def __init__(self, nodes, bytes_per_second):
        self.uplink, self.downlink = RateLimiter(bytes_per_second), RateLimiter(bytes_per_second)
        for node in nodes:
            listener = socket.create_server(("127.0.0.1", get_proxy_port(node)))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * CHUNK_BYTES)
            threading.Thread(target=self.accept_connections, args=(listener, node), daemon=True).start()

    def accept_connections(self, listener, node):
        while True:
            client, _ = listener.accept()
            server = socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * CHUNK_BYTES)
            if server.connect_ex(("127.0.0.1", get_client_port(node))) != 0:
                client.close()
                server.close()
                continue
            for source, target, limiter in ((client, server, self.uplink), (server, client, self.downlink)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(source, target, limiter), daemon=True).start()


def copy_bytes(source, target, limiter):
    try:
        while data := source.recv(CHUNK_BYTES):
            limiter.acquire_bytes(len(data))
            target.sendall(data)
    except OSError:
        pass
    close_socket(target)
