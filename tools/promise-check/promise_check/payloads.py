"""Keeps large records out of the history: a request holds a repeat count, and a record holds a digest."""

from base64 import b64decode, b64encode
from hashlib import sha256

from .history import Json

PREFIX_BYTES = 128


def expand_memo(request: Json) -> Json:
    """Returns `request` as it is sent. With `memoRepeats`, the base64 text of `memo` must have no padding."""
    expanded = request.copy()
    if "memoRepeats" in expanded:
        expanded["memo"] *= expanded.pop("memoRepeats")
    return expanded


def shorten_payload(payload: bytes) -> bytes:
    """Replaces the bytes after the first `PREFIX_BYTES` with a digest."""
    return payload if len(payload) <= PREFIX_BYTES else payload[:PREFIX_BYTES] + sha256(payload).digest()


def shorten_records(reply: Json) -> None:
    for record in reply.get("records", []):
        record["payload"] = b64encode(shorten_payload(b64decode(record["payload"]))).decode()
