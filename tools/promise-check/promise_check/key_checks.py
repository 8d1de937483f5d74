"""The promises of idempotency keys. Each function yields a description of every violation."""

from base64 import b64decode
from collections.abc import Iterator
from math import inf

from .analysis import Analysis
from .history import Call, Json, get_key_time, get_record_key
from .operations import decode_operation, decode_result, encode_payload


def check_keys_applied_once(analysis: Analysis) -> Iterator[str]:
    """A key has at most one record, and at most one reply that is not marked as a duplicate."""
    for log in analysis.logs:
        for record in log.values():
            if "idempotencyKey" in record and (other := analysis.records_by_key[get_record_key(record)]) != record:
                yield f"one key was applied as {record} and as {other}"
    for key, calls in analysis.keyed_calls.items():
        if (first_reply_count := sum(call.reply.get("duplicate") is False for call in calls)) > 1:
            yield f"key={key} has {first_reply_count} replies with duplicate=false"


def check_key_verdicts(analysis: Analysis) -> Iterator[str]:
    """Every answer for a key has the offset and result of its record, also after a trim. Never means no record."""
    for key, calls in analysis.keyed_calls.items():
        record = analysis.records_by_key.get(key)
        for call in calls:
            if call.status in (200, 409) and not matches_record(call, record):
                yield f"the log has record={record} for {call}"


def matches_record(call: Call, record: Json | None) -> bool:
    """Returns whether a keyed call got the answer that the record of its key implies."""
    if record is None:
        return call.outcome == "never"
    has_other_time = len({fields["createdAtMillis"] for fields in (call.request, record) if "createdAtMillis" in fields}) > 1
    if call.kind == "keyed_write" and (has_other_time or encode_payload(call.request) != b64decode(record["payload"])):
        return call.reply.get("error") == "PAYLOAD_MISMATCH"
    expected_answer = ("committed", record["offset"], decode_result(record))
    return (call.outcome, call.reply.get("offset"), call.reply.get("result")) == expected_answer


def check_key_lookups(analysis: Analysis) -> Iterator[str]:
    """A lookup that starts after a verdict finds the key, and only a Resolve or a void makes a key never."""
    for key, calls in analysis.keyed_calls.items():
        verdict_time = min((call.end for call in calls if call.outcome), default=inf)
        resolve_time = min((call.start for call in calls if call.kind == "keyed_resolve"), default=inf)
        for call in calls:
            if call.status == 404 and call.start > verdict_time:
                yield f"the key had a verdict before {call}"
            if call.outcome == "never" and call.end < min(resolve_time, analysis.void_times.get(key, inf)):
                yield f"no Resolve was sent before {call}"


def check_key_expiry(analysis: Analysis) -> Iterator[str]:
    """A key expires only after the retention, for a hold from its timeout on, and then cannot commit any more."""
    history = analysis.history
    for key, calls in analysis.keyed_calls.items():
        record = analysis.records_by_key.get(key)
        timeout_millis = decode_operation(record).get("timeoutMillis", 0) if record else 0
        for call in (call for call in calls if call.is_expired):
            end_millis = history.convert_to_unix_millis(call.end)
            if end_millis < get_key_time(call.request) + timeout_millis + history.key_retention_millis:
                yield f"the retention had not passed in {call}"
            if record is not None and record["timestampMillis"] > end_millis:
                yield f"record={record} committed after {call}"
