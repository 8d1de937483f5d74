"""A model of the ledger, written from docs/ledger.md. The workload's amounts are too small to overflow."""

import struct
import zlib
from base64 import b64decode
from collections import Counter
from typing import NamedTuple

from .history import Json
from .payloads import expand_memo, shorten_payload

SHARD_COUNT = 8
ACCOUNTS = range(1, 49)
DEPOSIT, TRANSFER, CREDIT = 1, 2, 3
FIRST_STREAM_EPOCH = 9 * 10**17
RESULT_NAMES = [
    "ok",
    "insufficient_funds",
    "overflow",
    "malformed",
    "wrong_shard",
    "already_credited",
    "credit_out_of_order",
]


class Credit(NamedTuple):
    account: int
    amount: int
    pair_number: int
    source_shard: int


class Origin(NamedTuple):
    debit_account: int
    transfer_offset: int


def get_shard(account: int) -> int:
    return zlib.crc32(str(account).encode()) % SHARD_COUNT


def encode_payload(payment: Json) -> bytes:
    """Returns the record payload, as the history holds it, for the JSON body of a deposit or transfer."""
    if "account" in payment:
        operation = struct.pack("<bqq", DEPOSIT, payment["account"], payment["amount"])
    else:
        operation = struct.pack("<bqqq", TRANSFER, payment["debitAccount"], payment["amount"], payment["creditAccount"])
    return shorten_payload(operation + b64decode(expand_memo(payment)["memo"]))


def decode_origin(credit_payload: bytes) -> Origin:
    return Origin(*struct.unpack_from("<qq", credit_payload, struct.calcsize("<bqqqi")))


def decode_result(record: Json) -> str:
    return RESULT_NAMES[b64decode(record["result"])[0]]


class ShardModel:
    def __init__(self, shard: int) -> None:
        self.balances: Counter[int] = Counter()
        self.owed_credits: dict[Credit, Origin] = {}
        # The offset of each credit that moved money.
        self.posted_credits: dict[Credit, int] = {}
        self._offset = -1
        self._shard = shard
        self._sent_counts: Counter[int] = Counter()
        self._received_counts: Counter[int] = Counter()

    def apply_payload(self, payload: bytes) -> str:
        """Applies one operation and returns the name of its result."""
        self._offset += 1
        if payload[0] == TRANSFER:
            return self._apply_transfer(*struct.unpack_from("<qqq", payload, 1))
        if payload[0] == CREDIT:
            return self._apply_credit(Credit(*struct.unpack_from("<qqqi", payload, 1)))
        account, amount = struct.unpack_from("<qq", payload, 1)
        self.balances[account] += amount
        return "ok"

    def _apply_transfer(self, debit_account: int, amount: int, credit_account: int) -> str:
        if self.balances[debit_account] < amount:
            return "insufficient_funds"
        self.balances[debit_account] -= amount
        credit_shard = get_shard(credit_account)
        if credit_shard == self._shard:
            self.balances[credit_account] += amount
        else:
            self._sent_counts[credit_shard] += 1
            credit = Credit(credit_account, amount, self._sent_counts[credit_shard], self._shard)
            self.owed_credits[credit] = Origin(debit_account, self._offset)
        return "ok"

    def _apply_credit(self, credit: Credit) -> str:
        expected_number = self._received_counts[credit.source_shard] + 1
        if credit.pair_number != expected_number:
            return "already_credited" if credit.pair_number < expected_number else "credit_out_of_order"
        self._received_counts[credit.source_shard] += 1
        self.balances[credit.account] += credit.amount
        self.posted_credits[credit] = self._offset
        return "ok"
