"""The record of one run: every HTTP call, and the intervals in which a promise is suspended or tightened."""

import gzip
import json
import re
import time
from dataclasses import asdict, dataclass, field
from math import inf
from pathlib import Path
from typing import Any, Literal, NamedTuple
from uuid import UUID

Json = dict[str, Any]
CallKind = Literal[
    "session",
    "write",
    "altered_write",
    "resolve",
    "balance",
    "records",
    "long_poll",
    "status",
    "admin",
    "change",
    "repeated_change",
    "checkpoint",
    "settings",
    "keyed_write",
    "keyed_resolve",
    "keyed_lookup",
    "keyed_batch",
    "reopened_write",
    "backup",
    "statement",
    "feed",
    "audit",
    "prune",
]
IntervalKind = Literal["load", "outage", "no_quorum", "node_down", "idle"]
LoadEvent = Literal["kills", "wipes", "trims"]

# The debited or funded account, and the normalized idempotency key.
PaymentKey = tuple[int, str]

NO_REPLY = 0
ULID_DIGITS = "0123456789abcdefghjkmnpqrstvwxyz"
UUID_OR_ULID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-7][0-9a-hjkmnp-tv-z]{25}", re.IGNORECASE)


def normalize_key(key: str) -> str:
    return key.lower() if UUID_OR_ULID.fullmatch(key) else key


def get_paying_account(request: Json) -> int:
    return int(request["account"] if "account" in request else request["debitAccount"])


def get_record_key(record: Json) -> PaymentKey:
    return int(record["key"]), normalize_key(record["idempotencyKey"])


def get_key_time(request: Json) -> float:
    """Returns the earlier of `createdAtMillis` and the time in a UUIDv7 or ULID, or infinity without either."""
    key, times = request["idempotencyKey"].lower(), [request.get("createdAtMillis", inf)]
    if UUID_OR_ULID.fullmatch(key) and "-" not in key:
        times.append(sum(ULID_DIGITS.index(digit) << 5 * index for index, digit in enumerate(reversed(key[:10]))))
    elif UUID_OR_ULID.fullmatch(key) and key[14] == "7":
        times.append(UUID(key).int >> 80)
    return float(min(times))


class RequestId(NamedTuple):
    client: str
    shard: int
    epoch: int
    sequence: int

    @classmethod
    def parse(cls, text: str) -> "RequestId":
        client, shard, epoch, sequence = text.split(":")
        return cls(client, int(shard), int(epoch), int(sequence))

    def __str__(self) -> str:
        return ":".join(map(str, self))


@dataclass(frozen=True, slots=True)
class Call:
    """One HTTP exchange. `request` holds its path parameters, query and body. Times are monotonic seconds."""

    kind: CallKind
    node: int
    start: float
    end: float
    request: Json
    status: int
    reply: Json

    @property
    def request_id(self) -> str:
        return str(self.request.get("requestId") or self.request.get("settle") or "")

    @property
    def is_keyed(self) -> bool:
        return "idempotencyKey" in self.request

    @property
    def is_refused_by_closed_shard(self) -> bool:
        return self.status == 503 and "keys reconcile" in self.reply.get("message", "")

    @property
    def is_expired(self) -> bool:
        return self.reply.get("error") == "KEY_EXPIRED"

    @property
    def is_answered(self) -> bool:
        """Whether a retry would get the same reply."""
        return 200 <= self.status < 500 or self.is_refused_by_closed_shard

    @property
    def payment_key(self) -> PaymentKey:
        return get_paying_account(self.request), normalize_key(self.request["idempotencyKey"])

    @property
    def outcome(self) -> str | None:
        return self.reply.get("outcome")


@dataclass(frozen=True)
class Interval:
    """A period of the run.

    load: the writers run. outage: a majority may be missing. no_quorum: `nodes` certainly have no majority.
    node_down: `nodes` may be paused or not running. idle: the load has ended, and every short hold is overdue.
    """

    kind: IntervalKind
    nodes: list[int]
    start: float
    end: float

    def contains_call(self, call: Call) -> bool:
        return self.start < call.start and call.end < self.end and call.node in self.nodes

    def overlaps_call(self, call: Call) -> bool:
        return self.start < call.end and call.start < self.end and call.node in self.nodes


class Restore(NamedTuple):
    """The call that took a backup, and the history of a cluster that was restored from it."""

    backup: Call
    history: "History"


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    intervals: list[Interval] = field(default_factory=list)
    # Events that occurred under heavy load. They measure coverage; no promise depends on them.
    load_events: list[LoadEvent] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    has_archive: bool = False
    has_zones: bool = False
    is_upgraded: bool = False
    key_retention_millis: float = inf
    # The Unix time at which the monotonic clock was 0.
    origin_seconds: float = field(default_factory=lambda: time.time() - time.monotonic())

    def convert_to_unix_millis(self, monotonic_seconds: float) -> float:
        return 1000 * (self.origin_seconds + monotonic_seconds)

    def select_successes(self, kind: CallKind) -> list[Call]:
        return [call for call in self.calls if call.kind == kind and call.status == 200]

    def select_intervals(self, kind: IntervalKind) -> list[Interval]:
        return [interval for interval in self.intervals if interval.kind == kind]

    def write_file(self, path: Path) -> None:
        with gzip.open(path, "wt", compresslevel=1) as output:
            output.writelines(json.dumps(asdict(interval)) + "\n" for interval in self.intervals)
            output.writelines(json.dumps(asdict(call)) + "\n" for call in self.calls)
        for backup, history in self.restores:
            history.write_file(path.with_name(f"restore-{backup.request['location']}-{backup.reply['backup']}-{path.name}"))
