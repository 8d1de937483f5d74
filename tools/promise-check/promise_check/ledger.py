"""A model of the ledger, written from docs/ledger.md. The workload's amounts are too small to overflow."""

import heapq
import struct
import zlib
from base64 import b64decode
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from .history import Json, PaymentKey, get_paying_account, get_record_key, normalize_key
from .operations import decode_operation, get_legs

SHARD_COUNT = 8
ACCOUNTS = range(1, 49)
CURRENCIES = ["", "EUR", "POINTS2030XY"]
FIRST_STREAM_EPOCH = 9 * 10**17

# An account and a currency.
BalanceKey = tuple[int, str]


class Credit(NamedTuple):
    account: int
    amount: int
    pair_number: int
    source_shard: int
    currency: str


class Origin(NamedTuple):
    debit_account: int
    transfer_offset: int


class Hold(NamedTuple):
    balance_key: BalanceKey
    amount: int


class Entry(NamedTuple):
    """A change of a balance. `credit` is set if another shard has the payment's record."""

    offset: int
    operation: str
    amount: int
    balance_after: int
    credit: Credit | None


@dataclass
class AccountState:
    """The fields of an account, which a read may return at log lengths from `min_length` to `max_length`."""

    fields: Json
    min_length: int
    max_length: float = inf


def get_shard(account: int) -> int:
    return zlib.crc32(str(account).encode()) % SHARD_COUNT


def get_balance_key(request: Json) -> BalanceKey:
    return get_paying_account(request), request.get("currency", "")


def get_hold_key(request: Json) -> PaymentKey:
    return get_paying_account(request), normalize_key(request["holdKey"])


def decode_origin(credit_record: Json) -> Origin:
    return Origin(*struct.unpack_from("<qq", b64decode(decode_operation(credit_record)["memo"])))


class ShardModel:
    def __init__(self, shard: int) -> None:
        self.balances: Counter[BalanceKey] = Counter()
        self.entries: dict[BalanceKey, list[Entry]] = defaultdict(list)
        self.owed_credits: dict[Credit, Origin] = {}
        # The offset of each credit that moved money.
        self.posted_credits: dict[Credit, int] = {}
        self.expired_hold_count = 0
        self._length = 0
        self._shard = shard
        self._sent_counts: Counter[int] = Counter()
        self._received_counts: Counter[int] = Counter()
        self._held_amounts: Counter[BalanceKey] = Counter()
        self._overdraft_limits: Counter[BalanceKey] = Counter()
        self._frozen_flags: Counter[BalanceKey] = Counter()
        self._holds: dict[PaymentKey, Hold] = {}
        self._deadlines: list[tuple[int, PaymentKey]] = []
        self._voided_keys: set[PaymentKey] = set()
        self._states: dict[BalanceKey, list[AccountState]] = {}
        for account in ACCOUNTS:
            for currency in CURRENCIES:
                self._states[account, currency] = [AccountState(self._get_fields((account, currency)), 0)]

    def apply_record(self, record: Json) -> str:
        """Applies one operation, and returns the name of its result, or `never` if a void has cancelled its key."""
        self.expire_holds(record["timestampMillis"])
        operation = decode_operation(record)
        is_cancelled = "idempotencyKey" in record and get_record_key(record) in self._voided_keys
        result = "never" if is_cancelled else self._apply_operation(operation, record)
        self._length += 1
        payees = [leg["creditAccount"] for leg in get_legs(operation)] if "debitAccount" in operation else []
        for account in [get_paying_account(operation), *payees]:
            for currency in CURRENCIES:
                self._record_state((account, currency), self._length - 1)
        return result

    def expire_holds(self, time_millis: int) -> None:
        """An expiry has no record, so a read at the current length may precede or follow it."""
        while self._deadlines and self._deadlines[0][0] <= time_millis:
            if (key := heapq.heappop(self._deadlines)[1]) in self._holds:
                self.expired_hold_count += 1
                self._record_state(self._release_hold(key), self._length)

    def get_held_amount(self, key: BalanceKey) -> int:
        return self._held_amounts[key]

    def find_read_length(self, key: BalanceKey, reply: Json, min_length: int) -> int | None:
        """Returns the lowest log length from `min_length` on at which the account had the fields of `reply`."""
        states = self._states[key]
        for index in range(bisect_left(states, min_length, key=lambda state: state.max_length), len(states)):
            # Earlier releases reply with the balance alone.
            if "balance" in reply and all(reply.get(name, value) == value for name, value in states[index].fields.items()):
                return max(min_length, states[index].min_length) if min_length <= self._length else None
        return None

    def _get_fields(self, key: BalanceKey) -> Json:
        balance, held, limit = self.balances[key], self._held_amounts[key], self._overdraft_limits[key]
        frozen = bool(self._frozen_flags[key] or self._frozen_flags[key[0], ""])
        return dict(balance=balance, held=held, available=balance - held + limit, overdraftLimit=limit, frozen=frozen)

    def _record_state(self, key: BalanceKey, previous_max_length: int) -> None:
        if (fields := self._get_fields(key)) != self._states[key][-1].fields:
            self._states[key][-1].max_length = previous_max_length
            self._states[key].append(AccountState(fields, self._length))

    def _apply_operation(self, operation: Json, record: Json) -> str:
        name, key = operation["operation"], get_balance_key(operation)
        if name == "credit":
            amount, source_shard = operation["amount"], operation["sourceShard"]
            return self._apply_credit(Credit(key[0], amount, operation["pairNumber"], source_shard, key[1]))
        if name in ("capture", "void"):
            return self._end_hold(operation)
        if name == "deposit":
            self._post_amount(key, name, operation["amount"])
        elif name == "account_settings":
            self._overdraft_limits[key] = operation.get("overdraftLimit", self._overdraft_limits[key])
            self._frozen_flags[key] = operation.get("frozen", self._frozen_flags[key])
        elif self._get_fields(key)["frozen"]:
            return "account_frozen"
        elif self._get_fields(key)["available"] < operation["amount"]:
            return "insufficient_funds"
        elif name == "hold":
            self._held_amounts[key] += operation["amount"]
            self._holds[get_record_key(record)] = Hold(key, operation["amount"])
            deadline_millis = record["timestampMillis"] + operation["timeoutMillis"]
            heapq.heappush(self._deadlines, (deadline_millis, get_record_key(record)))
        else:
            self._debit_account(operation)
        return "ok"

    def _end_hold(self, operation: Json) -> str:
        key, hold_key = get_balance_key(operation), get_hold_key(operation)
        is_void, hold = operation["operation"] == "void", self._holds.get(hold_key)
        if is_void:
            self._voided_keys.add(hold_key)
        if hold is None or (hold.balance_key != key and not (is_void and key[1] == "")):
            return "hold_not_found"
        if not is_void:
            if self._get_fields(key)["frozen"]:
                return "account_frozen"
            if operation["amount"] > hold.amount:
                return "exceeds_hold"
            self._debit_account(operation)
        self._release_hold(hold_key)
        return "ok"

    def _release_hold(self, hold_key: PaymentKey) -> BalanceKey:
        hold = self._holds.pop(hold_key)
        self._held_amounts[hold.balance_key] -= hold.amount
        return hold.balance_key

    def _debit_account(self, operation: Json) -> None:
        debit_account, currency = key = get_balance_key(operation)
        self._post_amount(key, operation["operation"], -operation["amount"])
        for leg in get_legs(operation) if "debitAccount" in operation else []:
            payee, credit_shard = leg["creditAccount"], get_shard(leg["creditAccount"])
            if credit_shard == self._shard:
                self._post_amount((payee, currency), "credit", leg["amount"])
            else:
                self._sent_counts[credit_shard] += 1
                credit = Credit(payee, leg["amount"], self._sent_counts[credit_shard], self._shard, currency)
                self.owed_credits[credit] = Origin(debit_account, self._length)

    def _apply_credit(self, credit: Credit) -> str:
        expected_number = self._received_counts[credit.source_shard] + 1
        if credit.pair_number != expected_number:
            return "already_credited" if credit.pair_number < expected_number else "credit_out_of_order"
        self._received_counts[credit.source_shard] += 1
        self._post_amount((credit.account, credit.currency), "credit", credit.amount, credit)
        self.posted_credits[credit] = self._length
        return "ok"

    def _post_amount(self, key: BalanceKey, operation_name: str, amount: int, credit: Credit | None = None) -> None:
        self.balances[key] += amount
        self.entries[key].append(Entry(self._length, operation_name, amount, self.balances[key], credit))
