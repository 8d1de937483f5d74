"""Clients that pay under idempotency keys, and clients that race with them."""

import time
from base64 import b64encode
from math import inf
from uuid import UUID

from .actor import RESOLVE_ROUTE, Actor, alter_write, get_write_route
from .history import ULID_DIGITS, UUID_OR_ULID, Call, CallKind, Json, PaymentKey, get_paying_account

KEYED_WRITER_COUNT = 6
KEY_FIELDS = ("idempotencyKey", "createdAtMillis")
KEYED_ROUTES: dict[CallKind, str] = {
    "keyed_resolve": RESOLVE_ROUTE,
    "keyed_lookup": "GET /v1/ledger/accounts/{account}/postings/{idempotencyKey}",
}


def build_keyed_call(kind: CallKind, write: Json) -> tuple[str, Json]:
    """Returns the route and the request that send, resolve or look up `write`."""
    if kind not in KEYED_ROUTES:
        return get_write_route(write), write
    return KEYED_ROUTES[kind], {"account": get_paying_account(write)} | select_key_fields(write)


def select_key_fields(write: Json) -> Json:
    return {name: write[name] for name in KEY_FIELDS if name in write}


def select_keyed_writes(calls: list[Call]) -> dict[PaymentKey, Json]:
    """Returns the first write that was recorded under each key."""
    return {call.payment_key: call.request for call in reversed(calls) if call.kind == "keyed_write"}


class KeyedActor(Actor):
    def send_keyed_call(self, kind: CallKind, write: Json) -> Call:
        return self.send_call(kind, *build_keyed_call(kind, self.vary_key_case(write)))

    def vary_key_case(self, write: Json) -> Json:
        """Returns `write` with its UUID or ULID in lower, upper or mixed case. Release 0.4.0 would pay each of them."""
        key = write["idempotencyKey"]
        if self.shared.cluster.runs_old_release or not UUID_OR_ULID.fullmatch(key):
            return write
        mixed_key = "".join(self.random.choice([digit.lower(), digit.upper()]) for digit in key)
        return write | {"idempotencyKey": self.random.choice([key.lower(), key.upper(), mixed_key])}


class KeyedWriter(KeyedActor):
    """Repeats each payment until it has an outcome, as docs/idempotency-keys.md prescribes."""

    def run_step(self) -> None:
        self.settle_write(self.add_key(self.create_payment()))

    def add_key(self, operation: Json) -> Json:
        """Adds a memo and a key. One key in twenty is that of another payment, with its time."""
        write = operation | {"memo": b64encode(self.random.randbytes(24)).decode()}
        if self.random.random() < 0.05 and self.shared.keyed_writes:
            write |= select_key_fields(self.choose_recent(self.shared.keyed_writes, [KEYED_WRITER_COUNT]))
            if not UUID_OR_ULID.fullmatch(key := write["idempotencyKey"]):
                write["idempotencyKey"] = self.random.choice([key, key.swapcase()])
            return write
        write["idempotencyKey"] = self._create_key()
        cluster = self.shared.cluster
        if cluster.history.key_retention_millis < inf or (cluster.has_current_ledger.is_set() and self.random.random() < 0.3):
            write["createdAtMillis"] = time.time_ns() // 10**6
        return write

    def settle_write(self, write: Json) -> None:
        self.shared.keyed_writes.append(write)
        while not self.shared.stopped.is_set() and not 200 <= self.send_keyed_call("keyed_write", write).status < 500:
            pass

    def _create_key(self) -> str:
        """Returns a UUID, a ULID, or printable characters, which are case-sensitive."""
        selector, time_millis = self.random.random(), time.time_ns() // 10**6
        convert_case = self.random.choice([str.lower, str.upper])
        if selector < 0.35:
            return convert_case(str(UUID(int=time_millis << 80 | 7 << 76 | 2 << 62 | self.random.getrandbits(62))))
        if selector < 0.5:
            return convert_case(str(UUID(int=self.random.getrandbits(128), version=4)))
        if selector < 0.65:
            ulid = time_millis << 80 | self.random.getrandbits(80)
            return convert_case("".join(ULID_DIGITS[ulid >> shift & 31] for shift in range(125, -1, -5)))
        return f"<{bytes(self.random.choices(range(32, 127), k=self.random.choice([12, 12, 253]))).decode()}>"


class KeyedDuplicator(KeyedActor):
    """Repeats, alters, resolves and looks up payments that are in flight, recent or of any age."""

    def run_step(self) -> None:
        if not self.shared.keyed_writes:
            time.sleep(0.01)
            return
        write, selector = self._choose_keyed_write(), self.random.random()
        if selector < 0.1 and "operation" not in write:
            writes = [write, *(self._choose_keyed_write() for _ in range(6)), write]
            route = get_write_route(write)
            batch = {"requests": [self.vary_key_case(other) for other in writes if get_write_route(other) == route]}
            self.send_call("keyed_batch", f"{route}/batch", batch)
        elif selector < 0.2:
            self.send_keyed_call("keyed_write", alter_write(write))
        elif selector < 0.25 and "createdAtMillis" in write:
            self.send_keyed_call("keyed_write", write | {"createdAtMillis": write["createdAtMillis"] - 1})
        else:
            self.send_keyed_call(self.random.choice(["keyed_write", *KEYED_ROUTES]), write)

    def _choose_keyed_write(self) -> Json:
        return self.choose_recent(self.shared.keyed_writes, [1, KEYED_WRITER_COUNT, 500])
