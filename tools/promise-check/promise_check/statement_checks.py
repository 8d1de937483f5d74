"""The promises of statements and the feed. Each function yields a description of every violation."""

from bisect import bisect_left
from collections.abc import Iterator
from math import inf

from .analysis import Analysis
from .history import Call, Json
from .ledger import SHARD_COUNT, Entry, get_balance_key, get_shard
from .operations import decode_operation, decode_result, get_legs, is_credit
from .payloads import MEMO_PREFIX_LENGTH


def check_statements(analysis: Analysis) -> Iterator[str]:
    """A page has consecutive changes of its balance, newest first, and says whether earlier ones exist."""
    for call in analysis.history.select_successes("statement"):
        shard, entries, end_index = _locate_page(analysis, call)
        start_index = end_index - len(call.reply["entries"])
        expected_entries = entries[max(0, start_index):end_index][::-1]
        if start_index < 0 or not all(
            _matches_entry(analysis, shard, *pair) for pair in zip(call.reply["entries"], expected_entries, strict=True)
        ):
            yield f"expected entries={expected_entries} in {call}"
        elif not _is_valid_page_end(analysis, shard, call.reply, entries[start_index - 1] if start_index else None):
            yield f"the page follows {start_index} entries in {call}"


def find_statement_length(analysis: Analysis, call: Call, min_length: int) -> int | None:
    """Returns the lowest log length from `min_length` on at which `call` has the newest entry, if there is one."""
    _, entries, end_index = _locate_page(analysis, call)
    if end_index < len(entries) and entries[end_index].offset < min_length:
        return None
    return max(min_length, entries[end_index - 1].offset + 1 if end_index else 0)


def _locate_page(analysis: Analysis, call: Call) -> tuple[int, list[Entry], int]:
    """Returns the shard, all entries of the balance, and the index after the newest entry of the page."""
    shard = get_shard(call.request["account"])
    entries = analysis.replays[shard].model.entries[get_balance_key(call.request)]
    if "before" in call.request:
        end_offset = call.request["before"]
    elif call.reply["entries"]:
        end_offset = call.reply["entries"][0]["offset"] + 1
    else:
        # The newest entry is unreadable, or there is none.
        end_offset = {"trim": analysis.max_trim_offsets[shard], "upgrade": inf}.get(call.reply.get("historyCut", ""), 0)
    return shard, entries, bisect_left(entries, end_offset, key=lambda entry: entry.offset)


def _is_valid_page_end(analysis: Analysis, shard: int, reply: Json, next_entry: Entry | None) -> bool:
    if next_entry is None:
        return "nextBefore" not in reply and "historyCut" not in reply
    if reply.get("historyCut") == "trim":
        return next_entry.offset < analysis.max_trim_offsets[shard]
    return analysis.history.is_upgraded if reply.get("historyCut") == "upgrade" else "nextBefore" in reply


def _matches_entry(analysis: Analysis, shard: int, actual: Json, expected: Entry) -> bool:
    record = analysis.logs[shard][expected.offset]
    fields = tuple(actual[name] for name in ("offset", "operation", "amount", "balanceAfter", "timestampMillis"))
    return fields == (*expected[:4], record["timestampMillis"]) and _names_payment(analysis, shard, actual, "requestId")


def _names_payment(analysis: Analysis, shard: int, item: Json, request_id_field: str) -> bool:
    """Returns whether an entry or event has the IDs of its payment. A credit may lack the key of a trimmed one."""
    source_shard, offset = analysis.transfer_positions.get((shard, item["offset"]), (shard, item["offset"]))
    payment = analysis.logs[source_shard][offset]
    may_lack_key = source_shard != shard and offset < analysis.max_trim_offsets[source_shard]
    keys = [payment.get("idempotencyKey"), *([None] if may_lack_key and not analysis.history.has_archive else [])]
    return item.get(request_id_field) == payment["requestId"] and item.get("idempotencyKey") in keys


def check_feed(analysis: Analysis) -> Iterator[str]:
    """The feed has every record once, decoded and in the order of its shard, except for the trims that it reports.

    One thread makes all calls, so their order in the history is their order in time.
    """
    calls = [call for call in analysis.history.calls if call.kind == "feed"]
    next_offsets = [0] * SHARD_COUNT
    shards_with_gap = set(range(SHARD_COUNT))

    def check_next_offset(shard: int, offset: int) -> Iterator[str]:
        max_offset = analysis.max_trim_offsets[shard] if shard in shards_with_gap else 0
        if offset != next_offsets[shard] and (analysis.history.has_archive or not next_offsets[shard] < offset <= max_offset):
            yield f"the feed of shard={shard} continues at offset={offset}, not at {next_offsets[shard]}"
        shards_with_gap.discard(shard)
        next_offsets[shard] = offset + 1

    for call in calls:
        if call.status == 410:
            shards_with_gap.add(call.reply["shard"])
        for event in call.reply.get("events", []):
            yield from check_next_offset(event["shard"], event["offset"])
            record = analysis.logs[event["shard"]].get(event["offset"])
            if record is None or not _matches_event(analysis, event, record):
                yield f"the feed has event={event} for record={record}"
    for shard, log in enumerate(analysis.logs if calls else []):
        yield from check_next_offset(shard, len(log))


def _matches_event(analysis: Analysis, event: Json, record: Json) -> bool:
    expected = decode_operation(record) | {"result": decode_result(record)}
    expected |= {name: record.get(name) for name in ("requestId", "timestampMillis", "createdAtMillis")}
    expected["currency"] = expected.get("currency")
    expected["memo"] = None if is_credit(record) else expected["memo"][:MEMO_PREFIX_LENGTH] or None
    if "debitAccount" in expected:
        event = event | {"legs": get_legs(event)}
        expected["legs"] = get_legs(expected)
    request_id_field = "transferRequestId" if is_credit(record) else "requestId"
    has_fields = all(event.get(name) == value for name, value in expected.items())
    return has_fields and _names_payment(analysis, event["shard"], event, request_id_field)
