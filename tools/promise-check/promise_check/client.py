"""An HTTP client that records every exchange."""

import http.client
import json
import time
from urllib.parse import urlencode

from .history import NO_REPLY, Call, CallKind, History, Json
from .payloads import expand_memo, shorten_records

TIMEOUT_SECONDS = 2.0


class RecordingClient:
    """Keeps one connection per node. Each thread needs its own instance."""

    def __init__(self, history: History, base_port: int) -> None:
        self._history = history
        self._base_port = base_port
        self._connections: dict[int, http.client.HTTPConnection] = {}

    def send_call(self, kind: CallKind, node: int, route: str, request: Json, timeout: float = TIMEOUT_SECONDS) -> Call:
        """Sends `request` to a route such as `GET /v1/shards/{shard}`. Other fields form the query or the body."""
        method, path = route.format(**request).split()
        fields = {name: value for name, value in expand_memo(request).items() if f"{{{name}}}" not in route}
        if node not in self._connections:
            self._connections[node] = http.client.HTTPConnection("127.0.0.1", self._base_port + 10 * node + 1)
        connection = self._connections[node]
        connection.timeout = timeout
        if connection.sock is not None:
            connection.sock.settimeout(timeout)
        start = time.monotonic()
        try:
            if method == "GET":
                connection.request(method, f"{path}?{urlencode(fields)}" if fields else path)
            else:
                connection.request(method, path, json.dumps(fields).encode() if fields else None)
            response = connection.getresponse()
            status, reply = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            status, reply = NO_REPLY, {"error": type(error).__name__}
        call = Call(kind, node, start, time.monotonic(), request, status, reply)
        shorten_records(reply)
        self._history.calls.append(call)
        return call
