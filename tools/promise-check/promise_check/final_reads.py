"""Records the final state, after the load and the faults have ended."""

import time
from concurrent.futures import ThreadPoolExecutor

from .actor import BALANCE_ROUTE, FEED_ROUTE, RECORDS_ROUTE, RESOLVE_ROUTE
from .cards import MAX_SHORT_HOLD_MILLIS
from .cluster import Cluster, wait_until
from .history import Call, CallKind, Json, RequestId
from .keys import build_keyed_call, select_keyed_writes
from .ledger import ACCOUNTS, CURRENCIES, SHARD_COUNT, get_shard

MAX_EXPIRY_DELAY_SECONDS = 2


class ShardReader:
    def __init__(self, cluster: Cluster, shard: int, calls: list[Call]) -> None:
        """`calls` supplies the request IDs and keys whose verdicts are read."""
        self._nodes = cluster.nodes
        self._client = cluster.create_client()
        self._shard = shard
        self._has_archive = cluster.history.has_archive
        request_ids = sorted({call.request_id for call in calls} - {""})
        self._request_ids = [text for text in request_ids if RequestId.parse(text).shard == shard]
        keyed_writes = select_keyed_writes(calls).items()
        self._keyed_writes = [write for (account, _), write in keyed_writes if get_shard(account) == shard]

    def read_replicas(self) -> None:
        """Makes each node the leader in turn. It serves the retained log, the balances and a share of the verdicts."""
        for node in self._nodes:
            self._fetch_reply("admin", node, "POST /v1/shards/{shard}/leader", {"shard": self._shard, "node": node})
            self.read_state(node)
            self.read_verdicts(node, "keyed_resolve")

    def read_state(self, node: int) -> None:
        shard = {"shard": self._shard}
        bounds = self._fetch_reply("admin", node, "GET /v1/shards/{shard}", shard)
        offset = 0 if self._has_archive else bounds["trimOffset"]
        while offset < bounds["endOffset"]:
            page = self._fetch_reply("records", node, RECORDS_ROUTE, shard | {"from": offset, "limit": 2000})
            offset = max(offset + 1, page["nextOffset"])
        self.read_accounts(node)

    def read_accounts(self, node: int) -> None:
        for account in ACCOUNTS:
            if get_shard(account) == self._shard:
                for currency in ({"currency": currency} if currency else {} for currency in CURRENCIES):
                    self._fetch_reply("balance", node, BALANCE_ROUTE, {"account": account} | currency)

    def read_feed(self, cursor: str) -> None:
        reply: Json = {}
        while reply.get("hasMore", True):
            reply = self._fetch_reply("feed", self._nodes[0], FEED_ROUTE, {"cursor": cursor, "limit": 2000})
            cursor = reply.get("nextCursor") or reply["resumeCursor"]

    def read_verdicts(self, node: int, keyed_kind: CallKind) -> None:
        """Reads the share of the verdicts that belongs to `node`, those of keys by calls of `keyed_kind`."""
        for request_id in self._request_ids[self._get_share(node)]:
            self._fetch_reply("resolve", node, RESOLVE_ROUTE, {"requestId": request_id})
        self.read_key_verdicts(node, keyed_kind)

    def read_key_verdicts(self, node: int, kind: CallKind) -> None:
        for write in self._keyed_writes[self._get_share(node)]:
            self._fetch_reply(kind, node, *build_keyed_call(kind, write))

    def _get_share(self, node: int) -> slice:
        return slice(self._nodes.index(node), None, len(self._nodes))

    def _fetch_reply(self, kind: CallKind, node: int, route: str, request: Json) -> Json:
        attempts: list[Call] = []

        def attempt_call() -> bool:
            attempts.append(self._client.send_call(kind, node, route, request))
            return attempts[-1].is_answered

        wait_until(f"node={node} answers {route} with request={request}", attempt_call)
        return attempts[-1].reply


def read_idle_accounts(cluster: Cluster) -> None:
    """Follows the load, and sends no write that would advance a shard's time."""
    time.sleep(MAX_SHORT_HOLD_MILLIS / 1000 + MAX_EXPIRY_DELAY_SECONDS)
    with cluster.record_interval("idle", cluster.nodes):
        for shard in range(SHARD_COUNT):
            ShardReader(cluster, shard, []).read_accounts(cluster.nodes[0])


def read_final_state(cluster: Cluster) -> None:
    readers = [ShardReader(cluster, shard, cluster.history.calls) for shard in range(SHARD_COUNT)]
    with ThreadPoolExecutor(SHARD_COUNT) as executor:
        list(executor.map(ShardReader.read_replicas, readers))
    readers[0].read_feed(cluster.history.select_successes("feed")[-1].reply["nextCursor"])
