"""The base of the clients. Each actor repeats one step on its own thread, and sends each call to a random node."""

import time
from abc import ABC, abstractmethod
from collections import Counter
from dataclasses import dataclass, field
from random import Random
from threading import Event

from .client import TIMEOUT_SECONDS
from .cluster import Cluster
from .history import Call, CallKind, Json
from .ledger import ACCOUNTS, CURRENCIES
from .operations import get_operation_name

RESOLVE_ROUTE = "POST /v1/ledger/resolve"
RECORDS_ROUTE = "GET /v1/shards/{shard}/records"
BALANCE_ROUTE = "GET /v1/ledger/accounts/{account}"
FEED_ROUTE = "GET /v1/ledger/events"
WRITER_COUNT = 16
ZIPF_WEIGHTS = [1 / account for account in ACCOUNTS]


def get_write_route(write: Json) -> str:
    return f"POST /v1/ledger/{get_operation_name(write).replace('_', '-').removesuffix('s')}s"


def alter_write(write: Json) -> Json:
    """Returns `write` with another payload."""
    return write | ({"amount": write["amount"] + 1} if "amount" in write else {"memo": "AAAA" + write["memo"]})


@dataclass
class SharedState:
    cluster: Cluster
    random: Random
    stopped: Event = field(default_factory=Event)
    # Every write that has a request ID, whether or not its writer sent it.
    prepared_writes: list[Json] = field(default_factory=list)
    keyed_writes: list[Json] = field(default_factory=list)
    holds: list[Json] = field(default_factory=list)
    tail_offsets: Counter[int] = field(default_factory=Counter)


class Actor(ABC):
    def __init__(self, shared: SharedState) -> None:
        self.shared = shared
        self.random = Random(shared.random.getrandbits(64))
        self.client = shared.cluster.create_client()

    @abstractmethod
    def run_step(self) -> None: ...

    def run_steps(self) -> None:
        while not self.shared.stopped.is_set():
            self.run_step()

    def send_call(self, kind: CallKind, route: str, request: Json) -> Call:
        # Short timeouts leave requests in flight, and keep a paused node from blocking every thread.
        timeout = self.random.choices([0.001, 0.4, TIMEOUT_SECONDS], [4, 90, 6])[0]
        call = self.client.send_call(kind, self.random.choice(self.shared.cluster.nodes), route, request, timeout)
        if call.status != 200:
            time.sleep(self.random.uniform(0, 0.02))
        return call

    def send_write(self, write: Json, kind: CallKind = "write") -> Call:
        return self.send_call(kind, get_write_route(write), write)

    def create_payment(self) -> Json:
        """A quarter of the payments may have a currency, and those may be withdrawals or have several legs."""
        payment = self._create_plain_payment()
        if not self.shared.cluster.has_current_ledger.is_set() or self.random.random() < 0.75:
            return payment
        if "debitAccount" in payment and self.random.random() < 0.6:
            del payment["creditAccount"]
            payment["legs"] = self.create_legs(payment["debitAccount"], payment.pop("amount") + 100)
        elif "account" in payment and self.random.random() < 0.3:
            payment["operation"] = "withdrawal"
        return payment | self.choose_currency()

    def create_legs(self, payer: int, max_sum: int) -> list[Json]:
        payees = self.random.choices([other for other in ACCOUNTS if other != payer], k=self.random.choice([1, 2, 3, 16]))
        return [{"creditAccount": payee, "amount": self.random.randint(1, max_sum // len(payees))} for payee in payees]

    def choose_currency(self) -> Json:
        currency = self.random.choice(CURRENCIES)
        return {"currency": currency} if currency and self.shared.cluster.has_current_ledger.is_set() else {}

    def _create_plain_payment(self) -> Json:
        account, amount = self.choose_account(), self.random.randint(1, 10**6)
        if self.random.random() < 0.1:
            return {"account": account, "amount": amount}
        payee = self.random.choice([other for other in ACCOUNTS if other != account])
        transfer = {"debitAccount": account, "creditAccount": payee, "amount": amount}
        if self.random.random() < 0.2:
            transfer["waitForCredit"] = True
        return transfer

    def choose_account(self) -> int:
        return self.random.choices(ACCOUNTS, ZIPF_WEIGHTS)[0]

    def choose_write(self) -> Json:
        """Returns a write that is in flight, recent or of any age."""
        return self.choose_recent(self.shared.prepared_writes, [WRITER_COUNT, 500])

    def choose_recent(self, requests: list[Json], max_ages: list[int]) -> Json:
        """Returns one of the last n `requests`, where n is one of `max_ages` or unlimited."""
        max_age = self.random.choice([*max_ages, len(requests)])
        return requests[-self.random.randint(1, min(max_age, len(requests)))]
