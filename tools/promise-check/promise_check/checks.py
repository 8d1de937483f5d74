"""One function per promise. Each yields a description of every violation."""

from base64 import b64decode
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from .analysis import Analysis
from .history import NO_REPLY, Call, PaymentKey, RequestId
from .key_checks import check_key_expiry, check_key_lookups, check_key_verdicts, check_keys_applied_once
from .ledger import FIRST_STREAM_EPOCH, SHARD_COUNT, get_balance_key, get_shard
from .ledger_checks import check_audits, check_credit_origins, check_idle_expiry, check_ledger
from .operations import decode_result, encode_payload, is_credit
from .restore_checks import check_reopened_keys, check_restored_ledger, check_restored_records, check_restored_verdicts
from .statement_checks import check_feed, check_statements, find_statement_length

Check = Callable[[Analysis], Iterator[str]]

MAX_WRITE_GAP_SECONDS = 5
MAX_STATUS_SECONDS = 1
READ_KINDS = ("balance", "records", "long_poll", "statement", "feed", "audit")
DOCUMENTED_ERRORS = {
    "admin": [(428, "CONDITION_REQUIRED")],
    "altered_write": [(409, "PAYLOAD_MISMATCH")],
    "keyed_write": [(409, "PAYLOAD_MISMATCH"), (410, "KEY_EXPIRED")],
    "keyed_lookup": [(404, "NOT_FOUND"), (410, "KEY_EXPIRED")],
    "keyed_resolve": [(410, "KEY_EXPIRED")],
    "feed": [(410, "OFFSET_TRIMMED")],
    "records": [(410, "OFFSET_TRIMMED")],
    "long_poll": [(410, "OFFSET_TRIMMED")],
    "change": [(409, "FENCED"), (409, "CONFLICT")],
    "repeated_change": [(409, "FENCED"), (409, "CONFLICT")],
}


def check_durability(analysis: Analysis) -> Iterator[str]:
    """A committed request is in the log, with the acknowledged offset and result."""
    for call in analysis.history.calls:
        if call.outcome == "committed" and not call.is_keyed:
            record = analysis.records_by_id.get(call.request_id)
            has_details = call.kind in ("write", "resolve") and not call.reply.get("detailsTrimmed")
            details = (call.reply.get("offset"), call.reply.get("result"))
            if record is None or (has_details and details != (record["offset"], decode_result(record))):
                yield f"the log has record={record} for {call}"


def check_final_verdicts(analysis: Analysis) -> Iterator[str]:
    """Every request gets exactly one verdict, and one that is never is not in the log."""
    for request_id in {call.request_id for call in analysis.history.calls} - {""}:
        outcomes = {call.outcome for call in analysis.verdicts.get(request_id, [])}
        expected_outcome = "committed" if request_id in analysis.records_by_id else "never"
        if outcomes != {expected_outcome}:
            yield f"request={request_id} has outcomes={outcomes}, but the log implies {expected_outcome}"


def check_single_log(analysis: Analysis) -> Iterator[str]:
    """All nodes return the same record at an offset, at all times, and offsets are dense."""
    for page in analysis.history.select_successes("records"):
        shard = page.request["shard"]
        log = analysis.logs[shard]
        for offset, record in enumerate(page.reply["records"], page.request["from"]):
            if record != log.get(offset):
                yield f"shard={shard} offset={offset} was read as {log.get(offset)} and as {record}"
        if page.reply["endOffset"] > len(log):
            yield f"shard={shard} had endOffset={page.reply['endOffset']}, but only {len(log)} records were readable"


def check_subscriptions(analysis: Analysis) -> Iterator[str]:
    """A long poll returns exactly the committed records from its offset to `nextOffset`."""
    for poll in analysis.history.select_successes("long_poll"):
        log = analysis.logs[poll.request["shard"]]
        offsets = range(poll.request["from"], poll.reply["nextOffset"])
        if offsets.stop < offsets.start or poll.reply["records"] != [log.get(offset) for offset in offsets]:
            yield f"expected the records at offsets={offsets} in {poll}"


def check_sequence_order(analysis: Analysis) -> Iterator[str]:
    """The epoch and sequence of a client's records rise strictly, so no request ID is applied twice."""
    for log in analysis.logs:
        previous_ids: dict[str, RequestId] = {}
        for offset, record in log.items():
            if "idempotencyKey" in record:
                continue
            request_id = RequestId.parse(record["requestId"])
            # Delivered credits share one client ID, with an epoch for each source shard.
            sender = f":{request_id.epoch}" if request_id.epoch >= FIRST_STREAM_EPOCH else request_id.client
            previous_id = previous_ids.get(sender)
            if previous_id is not None and request_id <= previous_id:
                yield f"request={request_id} at offset={offset} follows request={previous_id}"
            previous_ids[sender] = request_id


def check_payments(analysis: Analysis) -> Iterator[str]:
    """Each payment in the log was sent with that payload, and is there under one request ID only."""
    request_ids_by_payload: dict[bytes, str] = {}
    for request_id, record in analysis.records_by_id.items():
        payload = b64decode(record["payload"])
        if is_credit(record):
            continue
        write = analysis.first_writes.get(request_id)
        if write is None or encode_payload(write.request) != payload:
            yield f"no client sent record={record}"
        if request_ids_by_payload.setdefault(payload, request_id) != request_id:
            yield f"ghost write: one payment committed as {request_ids_by_payload[payload]} and as {request_id}"


def check_linearizability(analysis: Analysis) -> Iterator[str]:
    """Each call observes a log length at or above those of all calls that ended before it started.

    An account or a statement may match several lengths. The lowest valid one constrains later calls least, so no search is needed.
    A reply with `credited` also observes each credit in the log of its payee's shard.
    """
    calls = [call for call in analysis.history.calls if _find_observed_shard(call) is not None]
    events = sorted(
        (time, is_end, index) for index, call in enumerate(calls) for is_end, time in enumerate([call.start, call.end])
    )
    observed_lengths: Counter[int] = Counter()
    min_lengths: dict[int, int] = {}
    for _, is_end, index in events:
        call = calls[index]
        shard = _find_observed_shard(call)
        assert shard is not None
        if not is_end:
            min_lengths[index] = observed_lengths[shard]
            continue
        min_length = min_lengths.pop(index)
        if call.kind not in READ_KINDS and call.status == 200:
            length = call.reply["offset"] + 1
            positions = analysis.credit_positions.get((shard, length - 1), []) if call.reply.get("credited") else []
            for credit_shard, credit_offset in positions:
                observed_lengths[credit_shard] = max(observed_lengths[credit_shard], credit_offset + 1)
        else:
            if call.request_id in analysis.records_by_id and RequestId.parse(call.request_id).shard == shard:
                min_length = max(min_length, analysis.records_by_id[call.request_id]["offset"] + 1)
            length = _find_read_length(analysis, call, shard, min_length)
            if length is None:
                yield f"stale read: shard={shard} already had {min_length} records before {call}"
                continue
        for offset in range(observed_lengths[shard], length):
            write = analysis.first_writes.get(analysis.logs[shard].get(offset, {}).get("requestId", ""))
            if write is not None and write.start > call.end:
                yield f"request={write.request} at offset={offset} was first sent after it was observed by {call}"
        observed_lengths[shard] = max(observed_lengths[shard], length)


def _find_observed_shard(call: Call) -> int | None:
    if call.is_keyed:
        return get_shard(call.payment_key[0]) if call.status == 404 or "offset" in call.reply else None
    if call.status != 200:
        return None
    if call.kind == "balance" or (call.kind == "statement" and "before" not in call.request):
        return get_shard(call.request["account"])
    if call.kind in ("records", "long_poll"):
        return int(call.request["shard"])
    return (
        RequestId.parse(call.request_id).shard if call.kind in ("write", "resolve") and "offset" in call.reply else None
    )


def _find_read_length(analysis: Analysis, read: Call, shard: int, min_length: int) -> int | None:
    if read.is_keyed:
        record = analysis.find_record(read)
        return min_length if record is None or record["offset"] >= min_length else None
    if read.kind in ("records", "long_poll"):
        return int(read.reply["endOffset"]) if read.reply["endOffset"] >= min_length else None
    if read.kind == "statement":
        return find_statement_length(analysis, read, min_length)
    return analysis.replays[shard].model.find_read_length(get_balance_key(read.request), read.reply, min_length)


def check_minority_refusal(analysis: Analysis) -> Iterator[str]:
    """A node without a majority serves no read and settles no new request. It may repeat a final verdict."""
    first_starts = {
        _get_identity(call): call.start for call in sorted(analysis.history.calls, key=lambda call: -call.start)
    }
    for interval in analysis.history.select_intervals("no_quorum"):
        for call in analysis.history.calls:
            if call.status in (200, 404) and interval.contains_call(call):
                is_read = call.kind in READ_KINDS or call.status == 404
                first_start = first_starts[_get_identity(call)]
                if call.is_keyed and call.outcome == "never":
                    # A void resolves the key of its hold, which its caller may not have sent yet.
                    first_start = min(first_start, analysis.void_times.get(call.payment_key, first_start))
                is_new = call.outcome and first_start > interval.start
                if is_read or (is_new and not call.reply.get("sessionClosed")):
                    yield f"nodes={interval.nodes} had no majority during {call}"


def _get_identity(call: Call) -> PaymentKey | str:
    return call.payment_key if call.is_keyed else call.request_id


def check_fencing(analysis: Analysis) -> Iterator[str]:
    """A request that is first sent after a later epoch was opened on its shard does not commit."""
    sessions = defaultdict(list)
    for call in analysis.history.select_successes("session"):
        sessions[call.request["clientId"], call.reply["epoch"] - 1].append(call)
    for text in analysis.first_writes.keys() & analysis.records_by_id.keys():
        request_id = RequestId.parse(text)
        for session in sessions[request_id.client, request_id.epoch]:
            if (
                session.end < analysis.first_writes[text].start
                and request_id.shard not in session.reply["pendingShards"]
            ):
                yield f"request={text} committed after {session}"


def check_errors(analysis: Analysis) -> Iterator[str]:
    """Valid calls get 200 or 503, and a retry with another payload is not reported as paid."""
    for call in analysis.history.calls:
        documented_errors = DOCUMENTED_ERRORS.get(call.kind, [])
        if call.status not in (NO_REPLY, 200, 503) and (call.status, call.reply.get("error")) not in documented_errors:
            yield f"unexpected error in {call}"
        if call.kind == "altered_write" and "result" in call.reply:
            yield f"expected PAYLOAD_MISMATCH in {call}"


def check_trims(analysis: Analysis) -> Iterator[str]:
    """No trim passes a checkpoint, and only records below a requested trim offset are reported as trimmed."""
    requested_offsets: Counter[int] = Counter()
    for call in sorted(analysis.history.calls, key=lambda call: call.start if call.kind == "admin" else call.end):
        if "beforeOffset" in call.request:
            shard = call.request["shard"]
            requested_offsets[shard] = max(requested_offsets[shard], call.request["beforeOffset"])
        if any(offset < call.reply["trimOffset"] for offset in call.reply.get("checkpoints", {}).values()):
            yield f"trimOffset exceeds a checkpoint in {call}"
        if call.kind in ("records", "long_poll") and call.status == 410:
            shard, offset = call.request["shard"], call.request["from"]
        elif call.reply.get("detailsTrimmed") and call.request_id in analysis.records_by_id:
            shard, offset = RequestId.parse(call.request_id).shard, analysis.records_by_id[call.request_id]["offset"]
        else:
            continue
        if offset >= requested_offsets[shard]:
            yield f"no trim of offset={offset} was requested before {call}"


def check_archived_reads(analysis: Analysis) -> Iterator[str]:
    """With an archive, no read ends at a trim."""
    for call in analysis.history.calls if analysis.history.has_archive else []:
        if "OFFSET_TRIMMED" in (call.reply.get("error"), call.reply.get("postingError")) or call.reply.get("historyCut") == "trim":
            yield f"the archive lacks a record of {call}"


def check_delayed_changes(analysis: Analysis) -> Iterator[str]:
    """A checkpoint or setting keeps its acknowledged value until the next change is sent.

    One thread makes all changes of a name, so their order in the history is their order in time.
    """
    changes_by_name = defaultdict(list)
    for call in analysis.history.calls:
        if call.kind == "change":
            changes_by_name[call.request["name"]].append(call)
    for read in [*analysis.history.select_successes("checkpoint"), *analysis.history.select_successes("settings")]:
        values = read.reply if read.kind == "settings" else {read.request["name"]: read.reply.get("offset")}
        for name in values.keys() & changes_by_name.keys():
            sent_count = bisect_left(changes_by_name[name], read.end, key=lambda change: change.start)
            change = changes_by_name[name][sent_count - 1]
            expected_value = change.request.get("value", change.request.get("offset"))
            if sent_count > 0 and change.status == 200 and change.end <= read.start and values[name] != expected_value:
                yield f"expected {name}={expected_value} in {read}"


def check_write_availability(analysis: Analysis) -> Iterator[str]:
    """While a majority has been started and is connected, each shard commits a new write at least every 5 s."""
    outages = analysis.history.select_intervals("outage")
    commit_times = defaultdict(list)
    for call in analysis.history.select_successes("write"):
        if call.reply.get("duplicate") is False:
            commit_times[call.reply["shard"]].append(call.end)
    boundaries = [time for outage in outages for time in (outage.start, outage.end)]
    for load in analysis.history.select_intervals("load"):
        for shard in range(SHARD_COUNT):
            times = [time for time in (*boundaries, *commit_times[shard]) if time < load.end]
            for start, end in pairwise(sorted([load.start, load.end, *times])):
                if end - start > MAX_WRITE_GAP_SECONDS and not any(
                    outage.start <= start < outage.end for outage in outages
                ):
                    yield f"shard={shard} had no commit for {end - start:.1f} s from second {start - load.start:.1f}"


def check_status_latency(analysis: Analysis) -> Iterator[str]:
    """A running node answers status within 1 s."""
    downtimes = analysis.history.select_intervals("node_down")
    for call in analysis.history.calls:
        is_late = call.kind == "status" and (call.status != 200 or call.end - call.start > MAX_STATUS_SECONDS)
        if is_late and not any(downtime.overlaps_call(call) for downtime in downtimes):
            yield f"node={call.node}: status={call.status} after {call.end - call.start:.2f} s, start={call.start}"


TIMING_CHECKS: list[Check] = [check_write_availability, check_status_latency, check_idle_expiry]
CHECKS: list[Check] = [
    check_durability,
    check_final_verdicts,
    check_single_log,
    check_subscriptions,
    check_sequence_order,
    check_payments,
    check_ledger,
    check_credit_origins,
    check_audits,
    check_keys_applied_once,
    check_key_verdicts,
    check_key_lookups,
    check_key_expiry,
    check_statements,
    check_feed,
    check_linearizability,
    check_minority_refusal,
    check_fencing,
    check_errors,
    check_trims,
    check_archived_reads,
    check_delayed_changes,
    check_restored_records,
    check_restored_ledger,
    check_restored_verdicts,
    check_reopened_keys,
    *TIMING_CHECKS,
]
