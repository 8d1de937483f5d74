"""The clients that write, settle, read and trim records, and the threads that run all clients."""

import time
from base64 import b64encode
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

from .actor import BALANCE_ROUTE, RECORDS_ROUTE, RESOLVE_ROUTE, WRITER_COUNT, Actor, SharedState, alter_write
from .backups import ArchiveFollower, ArchivePruner, BackupTaker
from .cards import Auditor, CardWriter, FeedReader, StatementReader
from .changes import CheckpointChanger, LeaderZoneChanger, SettingChanger
from .cluster import Cluster
from .history import Call, Json, RequestId, get_paying_account
from .keys import KEYED_WRITER_COUNT, KeyedDuplicator, KeyedWriter
from .ledger import SHARD_COUNT, get_shard

TRIM_ROUTE = "POST /v1/shards/{shard}/trim"


class Writer(Actor):
    """Makes each payment once, as docs/http-api.md prescribes. A unique memo identifies the payment."""

    def __init__(self, shared: SharedState, client_id: str) -> None:
        super().__init__(shared)
        self._client_id = client_id
        self._epoch = 0
        self._sequences: Counter[int] = Counter()

    def run_step(self) -> None:
        if self._epoch == 0:
            self._open_session()
        payment = self.create_payment() | self.create_memo_fields()
        shard = get_shard(get_paying_account(payment))
        while not self.shared.stopped.is_set() and self._attempt_payment(payment, shard) == "never":
            pass

    def create_memo_fields(self) -> Json:
        return {"memo": b64encode(self.random.randbytes(96)).decode()}

    def _attempt_payment(self, payment: Json, shard: int) -> str | None:
        self._sequences[shard] += 1
        request_id = str(RequestId(self._client_id, shard, self._epoch, self._sequences[shard]))
        write = payment | {"requestId": request_id}
        if self.random.random() < 0.003:
            # A client restart: the write reaches the cluster after the successor has connected.
            self._open_session()
        self.shared.prepared_writes.append(write)
        resolve_probability = 0.05
        while not self.shared.stopped.is_set():
            if self.random.random() < resolve_probability:
                call = self.send_call("resolve", RESOLVE_ROUTE, {"requestId": request_id})
            else:
                call = self.send_write(write)
            if call.outcome or 400 <= call.status < 500:
                return call.outcome
            resolve_probability = 0.5
        return None

    def _open_session(self) -> None:
        request = {"clientId": self._client_id, "nonce": self.random.randbytes(8).hex(), "expectedEpoch": self._epoch}
        while not self.shared.stopped.is_set():
            call = self.send_call("session", "POST /v1/sessions", request)
            if call.status == 200:
                self._epoch = call.reply["epoch"]
                self._sequences.clear()
                return


class LargeWriter(Writer):
    """Sends memos of 29 to 960 kB, at most 50 a second."""

    def run_step(self) -> None:
        time.sleep(0.02)
        super().run_step()

    def create_memo_fields(self) -> Json:
        return super().create_memo_fields() | {"memoRepeats": self.random.choice([300, 2000, 10000])}


class HeavyLoadWriter(Writer):
    """Sends memos of 960 kB while a fault needs heavy load."""

    def run_step(self) -> None:
        if self.shared.cluster.heavy_load_requested.wait(0.1):
            super().run_step()

    def create_memo_fields(self) -> Json:
        return super().create_memo_fields() | {"memoRepeats": 10000}


class Duplicator(Actor):
    """Races with the writers, and repeats their requests long after they were settled."""

    def run_step(self) -> None:
        if not self.shared.prepared_writes:
            time.sleep(0.01)
            return
        write = self.choose_write()
        if self.random.random() < 0.4:
            self.send_call("resolve", RESOLVE_ROUTE, {"requestId": write["requestId"]})
        elif self.send_write(write).outcome and self.random.random() < 0.1:
            self.send_write(alter_write(write), "altered_write")


class Reader(Actor):
    def run_step(self) -> None:
        request: Json = {}
        if self.shared.prepared_writes and self.random.random() < 0.1:
            request["settle"] = self.choose_write()["requestId"]
        if self.random.random() < 0.7:
            self.send_call("balance", BALANCE_ROUTE, request | {"account": self.choose_account()} | self.choose_currency())
        else:
            shard = self.random.randrange(SHARD_COUNT)
            offset = self.random.randint(0, self.shared.tail_offsets[shard])
            self.send_call("records", RECORDS_ROUTE, request | {"shard": shard, "from": offset, "limit": 3})


class Consumer(Actor):
    """Reads every record of one shard. It also trims, at times up to the end, where its checkpoint must hold."""

    def __init__(self, shared: SharedState, shard: int) -> None:
        super().__init__(shared)
        self._shard = shard
        self._trim_offset = 0

    def _send_with_condition(self, route: str, request: Json) -> Call:
        call = self.send_call("admin", route, request)
        return self.send_call("admin", f"{route}?{call.reply['condition']}", request) if "condition" in call.reply else call

    def run_step(self) -> None:
        time.sleep(0.1)
        request = {"shard": self._shard, "from": self.shared.tail_offsets[self._shard], "limit": 1000}
        page = self.send_call("records", RECORDS_ROUTE, request)
        if page.status != 200:
            return
        offset = self.shared.tail_offsets[self._shard] = page.reply["nextOffset"]
        # Odd shards retain everything, so that a wiped node has a long history to fetch.
        if self._shard % 2 == 0 and self.random.random() < 0.03:
            checkpoint = {"shard": self._shard, "offset": offset // 2}
            if self._send_with_condition("PUT /v1/shards/{shard}/consumers/promise-check", checkpoint).status == 200:
                trim = {"shard": self._shard, "beforeOffset": self.random.randint(0, offset)}
                reply = self._send_with_condition(TRIM_ROUTE, trim).reply
                if reply.get("trimOffset", 0) > self._trim_offset:
                    self._trim_offset = reply["trimOffset"]
                    self.shared.cluster.count_load_event("trims", self.shared.cluster.nodes)


class Subscriber(Actor):
    """Follows one shard with `waitMillis`."""

    def __init__(self, shared: SharedState, shard: int) -> None:
        super().__init__(shared)
        self._shard = shard
        self._offset = 0

    def run_step(self) -> None:
        request = {"shard": self._shard, "from": self._offset, "waitMillis": 200}
        reply = self.send_call("long_poll", RECORDS_ROUTE, request).reply
        self._offset = max(self._offset, reply.get("nextOffset", 0), reply.get("trimOffset", 0))


class StatusPoller(Actor):
    def __init__(self, shared: SharedState, node_index: int) -> None:
        super().__init__(shared)
        self._node_index = node_index

    def run_step(self) -> None:
        self.client.send_call("status", self.shared.cluster.nodes[self._node_index], "GET /v1/status", {})
        time.sleep(0.2)


@contextmanager
def run_workload(cluster: Cluster, random: Random) -> Iterator[None]:
    shared = SharedState(cluster, random)
    actors = [
        *(Writer(shared, f"writer-{index}") for index in range(WRITER_COUNT)),
        *(Duplicator(shared) for _ in range(6)),
        *(KeyedWriter(shared) for _ in range(KEYED_WRITER_COUNT)),
        *(KeyedDuplicator(shared) for _ in range(8)),
        *(Reader(shared) for _ in range(8)),
        *(Consumer(shared, shard) for shard in range(SHARD_COUNT)),
        *(StatusPoller(shared, index) for index in range(len(cluster.nodes))),
        *(Subscriber(shared, shard) for shard in range(2)),
        LargeWriter(shared, "large-writer"),
        *(HeavyLoadWriter(shared, f"heavy-writer-{index}") for index in range(3)),
        CheckpointChanger(shared, shard=1),
        CheckpointChanger(shared, shard=3),
        SettingChanger(shared),
        BackupTaker(shared),
        *(CardWriter(shared) for _ in range(4)),
        *(StatementReader(shared) for _ in range(2)),
        FeedReader(shared),
        *([ArchiveFollower(shared), ArchivePruner(shared)] if cluster.history.has_archive else []),
        *([LeaderZoneChanger(shared)] if cluster.history.has_zones else []),
        Auditor(shared),
    ]
    with ThreadPoolExecutor(len(actors)) as executor, cluster.record_interval("load"):
        futures = [executor.submit(actor.run_steps) for actor in actors]
        try:
            yield
        finally:
            shared.stopped.set()
    for future in futures:
        future.result()
