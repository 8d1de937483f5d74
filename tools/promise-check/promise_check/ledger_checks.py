"""The promises of the ledger. Each function yields a description of every violation."""

from collections.abc import Iterator

from .analysis import Analysis
from .ledger import decode_origin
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
