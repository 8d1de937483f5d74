"""Clients that place and end holds, change account settings, and read statements, the feed and the audit."""

import time

from .actor import FEED_ROUTE, Actor, SharedState
from .history import Json, get_paying_account
from .keys import KeyedWriter

STATEMENT_ROUTE = "GET /v1/ledger/accounts/{account}/entries"
MAX_SHORT_HOLD_MILLIS = 3000
HOLD_TIMEOUTS_MILLIS = [1, 30, 300, MAX_SHORT_HOLD_MILLIS, 24 * 3600 * 1000]


class CardWriter(KeyedWriter):
    """Places holds, and captures or voids those of any writer: in flight, open, expired or ended."""

    def run_step(self) -> None:
        selector = self.random.random()
        if not self.shared.cluster.has_current_ledger.wait(0.1):
            return
        if selector < 0.05:
            self._change_settings()
        elif selector < 0.5 or not self.shared.holds:
            timeout = {"timeoutMillis": self.random.choice(HOLD_TIMEOUTS_MILLIS)}
            hold = {"operation": "hold", "account": self.choose_account(), "amount": self.random.randint(100, 10**5)}
            self.shared.holds.append(write := self.add_key(hold | timeout | self.choose_currency()))
            # Lets the void of another writer overtake the hold.
            time.sleep(self.random.choice([0, 0, 0.1]))
            self.settle_write(write)
        else:
            self.settle_write(self.add_key(self._create_hold_end(self.choose_recent(self.shared.holds, [1, 3, 10]))))

    def _create_hold_end(self, hold: Json) -> Json:
        account = get_paying_account(hold)
        currency = {"currency": hold["currency"]} if "currency" in hold else {}
        end = {"holdKey": hold["idempotencyKey"]} | (self.choose_currency() if self.random.random() < 0.2 else currency)
        if self.random.random() < 0.6:
            legs = self.create_legs(account, hold["amount"] * 3 // 2)
            return end | {"operation": "capture", "debitAccount": account, "legs": legs}
        hold_time = {"holdCreatedAtMillis": hold["createdAtMillis"]} if "createdAtMillis" in hold else {}
        return end | hold_time | {"operation": "void", "account": account}

    def _change_settings(self) -> None:
        settings = {"operation": "account_settings", "account": self.choose_account()} | self.choose_currency()
        self.settle_write(self.add_key(settings | {"frozen": True}))
        limit = {"overdraftLimit": self.random.choice([0, 10**6, 10**7])}
        self.settle_write(self.add_key(settings | limit | {"frozen": False}))


class StatementReader(Actor):
    """Reads the newest page of a statement, and often the following ones."""

    def run_step(self) -> None:
        if not self.shared.cluster.has_current_ledger.wait(0.1):
            return
        request = {"account": self.choose_account(), "limit": self.random.choice([1, 5, 50])} | self.choose_currency()
        reply = self.send_call("statement", STATEMENT_ROUTE, request).reply
        while "nextBefore" in reply and self.random.random() < 0.7:
            reply = self.send_call("statement", STATEMENT_ROUTE, request | {"before": reply["nextBefore"]}).reply
        time.sleep(0.05)


class FeedReader(Actor):
    """The only reader of the feed. It accepts each gap that a trim causes."""

    def __init__(self, shared: SharedState) -> None:
        super().__init__(shared)
        self._cursor = "start"

    def run_step(self) -> None:
        if self.shared.cluster.has_current_ledger.wait(0.1):
            reply = self.send_call("feed", FEED_ROUTE, {"cursor": self._cursor, "limit": 500, "waitMillis": 100}).reply
            self._cursor = reply.get("nextCursor", reply.get("resumeCursor", self._cursor))
            time.sleep(0 if reply.get("hasMore") else 0.1)


class Auditor(Actor):
    def run_step(self) -> None:
        if self.shared.cluster.has_current_ledger.wait(0.1):
            self.client.send_call("audit", self.random.choice(self.shared.cluster.nodes), "GET /v1/ledger/audit", {})
            time.sleep(0.3)
