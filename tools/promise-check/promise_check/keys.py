"""Clients that pay under idempotency keys, and clients that race with them."""

import time
from base64 import b64encode
from uuid import UUID

from .actor import RESOLVE_ROUTE, Actor, get_write_route
from .history import Call, CallKind, Json, PaymentKey, get_paying_account

KEYED_WRITER_COUNT = 6
KEYED_ROUTES: dict[CallKind, str] = {
    "keyed_resolve": RESOLVE_ROUTE,
    "keyed_lookup": "GET /v1/ledger/accounts/{account}/postings/{idempotencyKey}",
}


def build_keyed_call(kind: CallKind, write: Json) -> tuple[str, Json]:
    """Returns the route and the request that send, resolve or look up `write`."""
    if kind == "keyed_write":
        return get_write_route(write), write
    return KEYED_ROUTES[kind], {"account": get_paying_account(write), "idempotencyKey": write["idempotencyKey"]}


def select_keyed_writes(calls: list[Call]) -> dict[PaymentKey, Json]:
    """Returns the first write that was recorded under each key."""
    return {call.payment_key: call.request for call in reversed(calls) if call.kind == "keyed_write"}


class KeyedActor(Actor):
    def get_nodes(self) -> list[int]:
        """Releases before 0.4.0 have no keyed calls."""
        return [node for node in super().get_nodes() if node not in self.shared.cluster.old_release_nodes]

    def run_steps(self) -> None:
        while not self.get_nodes() and not self.shared.stopped.wait(0.1):
            pass
        super().run_steps()

    def send_keyed_call(self, kind: CallKind, write: Json) -> Call:
        return self.send_call(kind, *build_keyed_call(kind, write))


class KeyedWriter(KeyedActor):
    """Repeats each payment until it has an outcome, as docs/idempotency-keys.md prescribes."""

    def run_step(self) -> None:
        memo = b64encode(self.random.randbytes(24)).decode()
        write = self.create_payment() | {"memo": memo, "idempotencyKey": self._create_key()}
        self.shared.keyed_writes.append(write)
        while not self.shared.stopped.is_set() and not 200 <= self.send_keyed_call("keyed_write", write).status < 500:
            pass

    def _create_key(self) -> str:
        """Returns the key of another payment, a UUIDv7, or printable characters without a time."""
        selector = self.random.random()
        if selector < 0.05 and self.shared.keyed_writes:
            return str(self.choose_recent(self.shared.keyed_writes, [KEYED_WRITER_COUNT])["idempotencyKey"])
        if selector < 0.5:
            return str(UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | self.random.getrandbits(62)))
        return f"<{bytes(self.random.choices(range(32, 127), k=self.random.choice([12, 12, 253]))).decode()}>"


class KeyedDuplicator(KeyedActor):
    """Repeats, alters, resolves and looks up payments that are in flight, recent or of any age."""

    def run_step(self) -> None:
        if not self.shared.keyed_writes:
            time.sleep(0.01)
            return
        write, selector = self._choose_keyed_write(), self.random.random()
        if selector < 0.1:
            writes = [write, *(self._choose_keyed_write() for _ in range(6)), write]
            route = get_write_route(write)
            batch = {"requests": [other for other in writes if get_write_route(other) == route]}
            self.send_call("keyed_batch", f"{route}/batch", batch)
        elif selector < 0.2:
            self.send_keyed_call("keyed_write", write | {"amount": write["amount"] + 1})
        else:
            self.send_keyed_call(self.random.choice(["keyed_write", *KEYED_ROUTES]), write)

    def _choose_keyed_write(self) -> Json:
        return self.choose_recent(self.shared.keyed_writes, [1, KEYED_WRITER_COUNT, 500])
