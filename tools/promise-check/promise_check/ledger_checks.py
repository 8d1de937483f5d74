"""The promises of the ledger. Each function yields a description of every violation."""

from collections.abc import Iterator

from .analysis import Analysis
from .ledger import decode_origin, get_balance_key, get_shard
from .operations import decode_result


def check_ledger(analysis: Analysis) -> Iterator[str]:
    """Results follow from the log, so each hold ends once. Each leg to another shard is credited exactly once."""
    for log, replay in zip(analysis.logs, analysis.replays, strict=True):
        for record, expected_result in zip(log.values(), replay.results, strict=True):
            if decode_result(record) != expected_result:
                yield f"expected result={expected_result} for record={record}"
    owed = {credit for replay in analysis.replays for credit in replay.model.owed_credits}
    posted = {credit for replay in analysis.replays for credit in replay.model.posted_credits}
    for credit in owed ^ posted:
        yield f"{credit} is {'not posted' if credit in owed else 'posted without a transfer'}"


def check_credit_origins(analysis: Analysis) -> Iterator[str]:
    """A credit that the cluster delivered names the payer and the offset of its transfer."""
    for log, replay in zip(analysis.logs, analysis.replays, strict=True):
        records = list(log.values())
        for credit, offset in replay.model.posted_credits.items():
            record = records[offset]
            origin = analysis.replays[credit.source_shard].model.owed_credits.get(credit)
            if record["requestId"].startswith("shard:") and decode_origin(record) != origin:
                yield f"expected {origin} in record={record}"


def check_audits(analysis: Analysis) -> Iterator[str]:
    """An audit under load and faults reports no violation or loss, and the deposits of each currency equal its money."""
    for call in analysis.history.select_successes("audit"):
        if any(call.reply[name] for name in ("violations", "missingCredits", "unpaidCredits", "orphanedCredits", "missingLegs")):
            yield f"expected no finding in {call}"
        for totals in [call.reply, *call.reply["currencies"]]:
            if int(totals["depositedAmount"]) != int(totals["balanceSum"]) + int(totals["uncreditedAmount"]):
                yield f"expected depositedAmount to equal balanceSum plus uncreditedAmount in {call}"


def check_idle_expiry(analysis: Analysis) -> Iterator[str]:
    """An idle shard releases each hold within 2 s of its timeout."""
    for interval in analysis.history.select_intervals("idle"):
        for call in filter(interval.contains_call, analysis.history.select_successes("balance")):
            model = analysis.replays[get_shard(call.request["account"])].model
            if call.reply["held"] != (expected_amount := model.get_held_amount(get_balance_key(call.request))):
                yield f"expected held={expected_amount} in {call}"
