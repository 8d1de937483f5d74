"""The promises of a backup. Each function yields a description of every violation."""

from collections.abc import Iterator
from itertools import pairwise

from .analysis import Analysis
from .history import Call
from .key_checks import check_key_expiry, matches_record
from .ledger import get_balance_key, get_shard
from .ledger_checks import check_ledger
from .operations import is_credit

ANSWER_FIELDS = ["outcome", "offset", "result", "error"]


def check_restored_records(analysis: Analysis) -> Iterator[str]:
    """A restored log is a prefix of the original with all that was acknowledged before the backup, and then credits."""
    for backup, restored in analysis.restores:
        prefix_lengths = []
        for log, original_log in zip(restored.logs, analysis.logs, strict=True):
            length = next((index for index in range(len(log)) if log.get(index) != original_log.get(index)), len(log))
            prefix_lengths.append(length)
            for offset, record in log.items():
                if offset >= length and not is_credit(record):
                    yield f"backup={backup.reply['backup']}: the original log differs at or before record={record}"
        for call in analysis.history.calls:
            is_acknowledged = call.outcome == "committed" and "offset" in call.reply and call.end < backup.start
            if is_acknowledged and call.reply["offset"] >= prefix_lengths[call.reply["shard"]]:
                yield f"backup={backup.reply['backup']} lacks the acknowledged {call}"


def check_restored_ledger(analysis: Analysis) -> Iterator[str]:
    """A restored cluster has one credit for each transfer and no other, and its balances follow from its log."""
    for backup, restored in analysis.restores:
        yield from (f"backup={backup.reply['backup']}: {violation}" for violation in check_ledger(restored))
        for call in restored.history.select_successes("balance"):
            model = restored.replays[get_shard(call.request["account"])].model
            expected_balance = model.balances[get_balance_key(call.request)]
            if call.reply["balance"] != expected_balance:
                yield f"backup={backup.reply['backup']}: expected balance={expected_balance} in {call}"


def check_restored_verdicts(analysis: Analysis) -> Iterator[str]:
    """Request IDs and keys keep the verdicts that they had at the cut, and all others are refused."""
    for backup, restored in analysis.restores:
        yield from (f"backup={backup.reply['backup']}: {violation}" for violation in check_key_expiry(restored))
        for call in restored.history.calls:
            is_answer = call.kind in ("resolve", "keyed_write") and call.is_answered and not call.is_expired
            if is_answer and not _is_valid_answer(analysis, restored, backup, call):
                yield f"backup={backup.reply['backup']}: the original history contradicts {call}"


def check_reopened_keys(analysis: Analysis) -> Iterator[str]:
    """After `keys reconcile`, a restored key keeps its answer, and an absent one commits once unless a void cancels it."""
    for backup, restored in analysis.restores:
        for calls in restored.keyed_calls.values():
            for previous, call in pairwise(call for call in calls if call.is_answered and not call.is_expired):
                if call.kind == "reopened_write" and not _is_valid_retry(restored, previous, call):
                    yield f"backup={backup.reply['backup']}: {call} contradicts {previous}"


def _is_valid_retry(restored: Analysis, previous: Call, call: Call) -> bool:
    if previous.is_refused_by_closed_shard:
        if call.outcome == "never":
            return call.payment_key in restored.void_times
        return call.outcome == "committed" and call.reply["offset"] >= len(restored.logs[call.reply["shard"]])
    is_unchanged = all(call.reply.get(name) == previous.reply.get(name) for name in ANSWER_FIELDS)
    return is_unchanged and call.reply.get("duplicate") is not False


def _is_valid_answer(original: Analysis, restored: Analysis, backup: Call, call: Call) -> bool:
    if (record := restored.find_record(call)) is not None:
        if call.is_keyed:
            return matches_record(call, record) and call.reply.get("duplicate") is not False
        return call.outcome == "committed" and call.reply.get("offset") in (None, record["offset"])
    if call.outcome == "never":
        return original.find_record(call) is None
    earlier_calls = (
        original.keyed_calls[call.payment_key] if call.is_keyed else original.verdicts.get(call.request_id, [])
    )
    was_settled = any(earlier.outcome and earlier.end < backup.start for earlier in earlier_calls)
    is_refused = call.is_refused_by_closed_shard if call.is_keyed else call.reply.get("error") == "HISTORY_LOST"
    return is_refused and not was_settled
