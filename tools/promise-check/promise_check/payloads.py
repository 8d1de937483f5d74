"""Keeps large records out of the history: a request holds a repeat count, and a record holds a digest."""

from base64 import b64decode, b64encode
from hashlib import sha256

from .history import Json

# More than the longest operation.
PREFIX_BYTES = 1024
MEMO_PREFIX_LENGTH = 128


def expand_memo(request: Json) -> Json:
    """Returns `request` as it is sent, without `operation`. With `memoRepeats`, the base64 text of `memo` must have no padding."""
    expanded = {name: value for name, value in request.items() if name != "operation"}
    if "memoRepeats" in expanded:
        expanded["memo"] *= expanded.pop("memoRepeats")
    return expanded


def shorten_payload(payload: bytes) -> bytes:
    """Replaces the bytes after the first `PREFIX_BYTES` with a digest."""
    return payload if len(payload) <= PREFIX_BYTES else payload[:PREFIX_BYTES] + sha256(payload).digest()


def shorten_records(reply: Json) -> None:
    for record in reply.get("records", []):
        record["payload"] = b64encode(shorten_payload(b64decode(record["payload"]))).decode()
    for event in reply.get("events", []):
        if "memo" in event:
            event["memo"] = event["memo"][:MEMO_PREFIX_LENGTH]
