"""What the checks derive from a history: each shard's log, and the ledger that it produces."""

from base64 import b64decode
from collections import Counter, defaultdict
from functools import cached_property
from itertools import islice
from typing import NamedTuple

from .history import Call, History, Json, PaymentKey, get_record_key
from .ledger import SHARD_COUNT, ShardModel, get_hold_key
from .operations import encode_payload

# The final reads end within this time after the last record.
FINAL_READS_MILLIS = 3600 * 1000


class Replay(NamedTuple):
    model: ShardModel
    results: list[str]
    # The holds that expired after the last record.
    idle_expiry_count: int


class Analysis:
    def __init__(self, history: History, original: "Analysis | None" = None) -> None:
        """For the `history` of a restored cluster, `original` supplies the records below its trim offsets."""
        self.history = history
        self._original = original

    @cached_property
    def logs(self) -> list[dict[int, Json]]:
        """For each shard, the first record that a read returned at each offset, in offset order."""
        logs: list[dict[int, Json]] = [{} for _ in range(SHARD_COUNT)]
        for page in self.history.select_successes("records"):
            for record in page.reply["records"]:
                logs[page.request["shard"]].setdefault(record["offset"], record)
        if self._original is not None:
            for bounds in (call.reply for call in self.history.select_successes("admin")):
                original_records = self._original.logs[bounds["shard"]].items()
                logs[bounds["shard"]].update(islice(original_records, bounds["trimOffset"]))
        return [dict(sorted(log.items())) for log in logs]

    @cached_property
    def records_by_id(self) -> dict[str, Json]:
        return {record["requestId"]: record for log in self.logs for record in log.values()}

    @cached_property
    def records_by_key(self) -> dict[PaymentKey, Json]:
        records = (record for log in self.logs for record in log.values())
        return {get_record_key(record): record for record in records if "idempotencyKey" in record}

    def find_record(self, call: Call) -> Json | None:
        return self.records_by_key.get(call.payment_key) if call.is_keyed else self.records_by_id.get(call.request_id)

    @cached_property
    def first_writes(self) -> dict[str, Call]:
        """The earliest write of each request ID. For a keyed record, that is the earliest with its key and payload."""
        writes: dict[str, Call] = {}
        for call in sorted(self.history.calls, key=lambda call: call.start):
            if call.kind == "write":
                writes.setdefault(call.request_id, call)
            record = self.find_record(call) if call.kind == "keyed_write" else None
            if record is not None and encode_payload(call.request) == b64decode(record["payload"]):
                writes.setdefault(record["requestId"], call)
        return writes

    @cached_property
    def keyed_calls(self) -> dict[PaymentKey, list[Call]]:
        calls = defaultdict(list)
        for call in self.history.calls:
            if call.is_keyed:
                calls[call.payment_key].append(call)
        return dict(calls)

    @cached_property
    def void_times(self) -> dict[PaymentKey, float]:
        """When the first void of each hold was sent."""
        voids = [call for call in self.history.calls if call.request.get("operation") == "void"]
        return {get_hold_key(call.request): call.start for call in sorted(voids, key=lambda call: -call.start)}

    @cached_property
    def max_trim_offsets(self) -> Counter[int]:
        """The highest trim offset that was requested on each shard."""
        offsets: Counter[int] = Counter()
        for request in (call.request for call in self.history.calls if "beforeOffset" in call.request):
            offsets[request["shard"]] = max(offsets[request["shard"]], request["beforeOffset"])
        return offsets

    @cached_property
    def credit_positions(self) -> dict[tuple[int, int], list[tuple[int, int]]]:
        """Maps the shard and offset of each transfer to those of its credits."""
        positions = defaultdict(list)
        for credit_position, transfer_position in self.transfer_positions.items():
            positions[transfer_position].append(credit_position)
        return dict(positions)

    @cached_property
    def transfer_positions(self) -> dict[tuple[int, int], tuple[int, int]]:
        """Maps the shard and offset of each posted credit to those of its transfer."""
        origins = {credit: origin for replay in self.replays for credit, origin in replay.model.owed_credits.items()}
        return {
            (shard, offset): (credit.source_shard, origins[credit].transfer_offset)
            for shard, replay in enumerate(self.replays)
            for credit, offset in replay.model.posted_credits.items()
            if credit in origins
        }

    @cached_property
    def restores(self) -> "list[tuple[Call, Analysis]]":
        return [(backup, Analysis(history, self)) for backup, history in self.history.restores]

    @cached_property
    def verdicts(self) -> dict[str, list[Call]]:
        verdicts = defaultdict(list)
        for call in self.history.calls:
            if call.outcome:
                verdicts[call.request_id].append(call)
        return dict(verdicts)

    @cached_property
    def replays(self) -> list[Replay]:
        return [self._replay_log(shard) for shard in range(SHARD_COUNT)]

    def _replay_log(self, shard: int) -> Replay:
        model, records = ShardModel(shard), self.logs[shard].values()
        results = [model.apply_record(record) for record in records]
        busy_count = model.expired_hold_count
        model.expire_holds(max((record["timestampMillis"] for record in records), default=0) + FINAL_READS_MILLIS)
        return Replay(model, results, model.expired_hold_count - busy_count)
