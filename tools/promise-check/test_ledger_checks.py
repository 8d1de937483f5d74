"""Histories with one defect in a hold, a currency, a statement, the feed, the archive or the expiry of a key."""

from dataclasses import replace

from history_test_case import ACCOUNT, NODE, SHARD, HistoryTestCase, create_keyed_deposit
from promise_check import checks, key_checks, ledger_checks, statement_checks
from promise_check.history import Interval, Json
from promise_check.ledger import ACCOUNTS, get_shard
from promise_check.operations import decode_operation

PAYEE = next(account for account in ACCOUNTS if account != ACCOUNT and get_shard(account) == SHARD)
HOLD = create_keyed_deposit("hold", 4) | {"operation": "hold", "timeoutMillis": 100}
VOID = {"operation": "void", "account": ACCOUNT, "holdKey": "hold", "idempotencyKey": "void", "memo": "dm9pZA=="}
KEY_EXPIRED = {"error": "KEY_EXPIRED"}


def create_capture(key: str, *amounts: int) -> Json:
    legs = [{"creditAccount": PAYEE, "amount": amount} for amount in amounts]
    fields = {"idempotencyKey": key, "memo": create_keyed_deposit(key)["memo"]}
    return fields | {"operation": "capture", "debitAccount": ACCOUNT, "holdKey": "hold", "legs": legs}


class HoldChecksTest(HistoryTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.commit_keyed_write(HOLD)
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 5, "held": 4, "available": 1})
        self.assert_valid()

    def test_capture_pays_each_leg(self) -> None:
        self.commit_keyed_write(create_capture("capture", 1, 2))
        self.add_call("balance", {"account": PAYEE}, {"balance": 3})
        self.assert_valid()
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 2, "held": 4})
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_capture_after_a_void(self) -> None:
        self.commit_keyed_write(VOID)
        self.commit_keyed_write(create_capture("capture", 1))
        self.assert_violation(ledger_checks.check_ledger, "hold_not_found")

    def test_capture_above_the_hold(self) -> None:
        self.commit_keyed_write(create_capture("capture", 3, 2))
        self.assert_violation(ledger_checks.check_ledger, "exceeds_hold")

    def test_capture_after_the_timeout(self) -> None:
        self.commit_keyed_write(create_capture("capture", 1), timestampMillis=100)
        self.assert_violation(ledger_checks.check_ledger, "hold_not_found")

    def test_release_before_the_timeout(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 5, "held": 0})
        self.commit_keyed_write(create_keyed_deposit("later"), timestampMillis=99)
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_overdue_hold_on_an_idle_shard(self) -> None:
        self.history.intervals.append(Interval("idle", [NODE], self.history.calls[-1].start - 0.1, 100))
        self.assert_violation(ledger_checks.check_idle_expiry, "held=0")

    def test_account_without_a_balance(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {"held": 4})
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_audit_with_a_violation_or_other_totals(self) -> None:
        totals = {"depositedAmount": 5, "balanceSum": 3, "uncreditedAmount": 2}
        findings: Json = {name: [] for name in ("violations", "missingCredits", "unpaidCredits", "orphanedCredits", "missingLegs")}
        self.add_call("audit", {}, totals | findings | {"currencies": [totals]})
        self.assert_valid()
        self.add_call("audit", {}, totals | findings | {"currencies": [totals | {"balanceSum": 4}], "violations": ["a"]})
        self.assert_violation(ledger_checks.check_audits, "no finding")
        self.assert_violation(ledger_checks.check_audits, "depositedAmount to equal")

    def test_withdrawal_of_a_held_amount(self) -> None:
        self.commit_keyed_write(create_keyed_deposit("withdrawal", 2) | {"operation": "withdrawal"})
        self.assert_violation(ledger_checks.check_ledger, "insufficient_funds")

    def test_hold_after_its_void(self) -> None:
        self.commit_keyed_write(VOID | {"holdKey": "late"})
        self.commit_keyed_write(HOLD | create_keyed_deposit("late", 1))
        self.assert_violation(ledger_checks.check_ledger, "result=never")

    def test_never_without_a_majority_needs_an_earlier_void(self) -> None:
        self.commit_keyed_write(VOID | {"holdKey": "late"})
        self.history.intervals.append(Interval("no_quorum", [NODE], self.history.calls[-1].end, 100))
        self.add_call("keyed_write", HOLD | create_keyed_deposit("late"), {"outcome": "never"})
        self.assertEqual(list(checks.check_minority_refusal(self.create_analysis())), [])
        self.add_call("keyed_write", HOLD | create_keyed_deposit("other"), {"outcome": "never"})
        self.assert_violation(checks.check_minority_refusal, "'other'")

    def test_debit_of_a_frozen_account(self) -> None:
        self.commit_keyed_write(create_keyed_deposit("freeze") | {"operation": "account_settings", "frozen": True})
        self.commit_keyed_write(create_capture("capture", 1))
        self.assert_violation(ledger_checks.check_ledger, "account_frozen")

    def test_deposit_in_another_currency(self) -> None:
        self.commit_keyed_write(create_keyed_deposit("euros") | {"currency": "EUR"})
        self.add_call("balance", {"account": ACCOUNT, "currency": "EUR"}, {"balance": 7})
        self.assert_valid()
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 12})
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_hold_key_expires_before_the_timeout(self) -> None:
        self.history.origin_seconds, self.history.key_retention_millis = 0, 1000
        self.add_call("keyed_lookup", HOLD | {"createdAtMillis": 1000 * len(self.history.calls) + 450}, KEY_EXPIRED, 410)
        self.assert_violation(key_checks.check_key_expiry, "had not passed")


class KeyTimeChecksTest(HistoryTestCase):
    WRITE = create_keyed_deposit("timed") | {"createdAtMillis": 1000}

    def test_expiry_without_a_retention(self) -> None:
        self.add_call("keyed_write", self.WRITE, KEY_EXPIRED, 410)
        self.assert_violation(key_checks.check_key_expiry, "had not passed")

    def test_commit_after_the_expiry(self) -> None:
        self.history.origin_seconds, self.history.key_retention_millis = 0, 1000
        self.add_call("keyed_write", self.WRITE, KEY_EXPIRED, 410)
        self.assert_valid()
        self.commit_keyed_write(self.WRITE, timestampMillis=9000)
        self.assert_violation(key_checks.check_key_expiry, "committed after")

    def test_accepted_repetition_with_another_time(self) -> None:
        self.commit_keyed_write(self.WRITE, createdAtMillis=999)
        self.assert_violation(key_checks.check_key_verdicts, "'createdAtMillis': 999")


class StatementChecksTest(HistoryTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.commit_keyed_write(create_keyed_deposit("second"))
        self.events = [
            {"shard": SHARD} | record | decode_operation(record) | {"result": "ok"} for record in self.records
        ]
        del self.events[0]["memo"]
        self.entries = [self.events[1] | {"balanceAfter": 12}, self.events[0] | {"balanceAfter": 5}]
        self.read_statement(self.entries)
        self.read_statement(self.entries[:1], nextBefore=1)
        self.add_call("statement", {"account": ACCOUNT, "before": 1}, {"entries": self.entries[1:]})
        self.add_call("feed", {}, {"events": self.events})
        self.assert_valid()

    def read_statement(self, entries: list[Json], **fields: object) -> None:
        self.add_call("statement", {"account": ACCOUNT}, {"entries": entries, **fields})

    def replace_events(self, events: list[Json]) -> None:
        self.history.calls[-1] = replace(self.history.calls[-1], reply={"events": events})

    def test_wrong_balance_in_an_entry(self) -> None:
        self.read_statement([self.entries[0] | {"balanceAfter": 7}, self.entries[1]])
        self.assert_violation(statement_checks.check_statements, "expected entries")

    def test_entry_of_another_payment(self) -> None:
        self.read_statement([self.entries[0] | {"idempotencyKey": "other"}, self.entries[1]])
        self.assert_violation(statement_checks.check_statements, "expected entries")

    def test_statement_that_ends_early(self) -> None:
        self.read_statement(self.entries[:1])
        self.assert_violation(statement_checks.check_statements, "follows 1 entries")

    def test_statement_that_reports_an_unrequested_trim(self) -> None:
        self.read_statement(self.entries[:1], historyCut="trim")
        self.assert_violation(statement_checks.check_statements, "follows 1 entries")

    def test_stale_statement(self) -> None:
        self.read_statement(self.entries[1:])
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_repeated_event(self) -> None:
        self.add_call("feed", {}, {"events": self.events[1:]})
        self.assert_violation(statement_checks.check_feed, "offset=1, not at 2")

    def test_skipped_event(self) -> None:
        self.replace_events(self.events[1:])
        self.assert_violation(statement_checks.check_feed, "offset=1, not at 0")

    def test_feed_that_ends_early(self) -> None:
        self.replace_events(self.events[:1])
        self.assert_violation(statement_checks.check_feed, "offset=2, not at 1")

    def test_event_with_another_amount(self) -> None:
        self.replace_events([self.events[0], self.events[1] | {"amount": 8}])
        self.assert_violation(statement_checks.check_feed, "'amount': 8")

    def test_trimmed_record_that_the_archive_lacks(self) -> None:
        self.add_call("admin", {"shard": SHARD, "beforeOffset": 1}, {"trimOffset": 1})
        self.add_call("records", {"shard": SHARD, "from": 0}, {"error": "OFFSET_TRIMMED"}, 410)
        self.assert_valid()
        self.history.has_archive = True
        self.assert_violation(checks.check_archived_reads, "the archive lacks")
