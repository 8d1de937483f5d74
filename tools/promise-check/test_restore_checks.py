"""Histories with one defect in a restored cluster."""

import struct

from history_test_case import ACCOUNT, HistoryTestCase, create_deposit, create_keyed_deposit, create_verdict
from promise_check import restore_checks
from promise_check.analysis import Analysis
from promise_check.history import History, Restore
from promise_check.operations import CREDIT

EARLIER, LATER = map(create_keyed_deposit, ["earlier", "later"])
HISTORY_LOST = {"error": "HISTORY_LOST"}
SHARD_CLOSED = {"error": "UNAVAILABLE", "message": "shard=0 is closed until `fencelog keys reconcile`"}


class RestoreChecksTest(HistoryTestCase):
    """After `setUp`, calls are added to the history of the restored cluster."""

    original: History | None = None

    def setUp(self) -> None:
        super().setUp()
        self.commit_keyed_write(EARLIER)
        self.add_call("backup", {}, {"backup": 1})
        restore = Restore(self.history.calls[-1], History())
        self.commit_keyed_write(LATER)
        self.commit_write(create_deposit(4, "AA=="))
        self.history.restores.append(restore)
        self.original, self.history, self.records = self.history, restore.history, self.records[:2]
        self.read_records(self.records)
        self.add_call("keyed_write", EARLIER, create_verdict(1) | {"duplicate": True})
        self.add_call("keyed_write", LATER, SHARD_CLOSED, 503)
        self.add_call("resolve", create_deposit(1), create_verdict(0))
        self.add_call("resolve", create_deposit(2), {"outcome": "never"})
        self.add_call("resolve", create_deposit(4), HISTORY_LOST, 410)
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 12})
        self.assert_valid()

    def create_analysis(self) -> Analysis:
        return Analysis(self.original or self.history)

    def test_missing_acknowledged_record(self) -> None:
        self.history.calls.clear()
        self.read_records(self.records[:1])
        self.assert_violation(restore_checks.check_restored_records, "lacks the acknowledged")

    def test_lost_key_applied_again(self) -> None:
        self.commit_keyed_write(LATER)
        self.assert_violation(restore_checks.check_restored_verdicts, "'duplicate': False")

    def test_key_in_the_backup_applied_again(self) -> None:
        self.commit_keyed_write(EARLIER)
        self.assert_violation(restore_checks.check_restored_records, "the original log differs")

    def test_absent_key_commits_once_after_opening(self) -> None:
        self.add_call("reopened_write", LATER, create_verdict(2) | {"duplicate": False})
        self.add_call("reopened_write", LATER, create_verdict(2) | {"duplicate": True})
        self.assert_valid()
        self.add_call("reopened_write", LATER, create_verdict(3) | {"duplicate": True})
        self.assert_violation(restore_checks.check_reopened_keys, "'offset': 3")

    def test_restored_key_applied_again_after_opening(self) -> None:
        self.add_call("reopened_write", EARLIER, create_verdict(2) | {"duplicate": False})
        self.assert_violation(restore_checks.check_reopened_keys, "earlier")

    def test_shard_stays_closed(self) -> None:
        self.add_call("reopened_write", LATER, SHARD_CLOSED, 503)
        self.assert_violation(restore_checks.check_reopened_keys, "later")

    def test_missing_key(self) -> None:
        self.add_call("keyed_write", EARLIER, SHARD_CLOSED, 503)
        self.assert_violation(restore_checks.check_restored_verdicts, "earlier")

    def test_never_for_a_lost_request(self) -> None:
        self.add_call("resolve", create_deposit(4), {"outcome": "never"})
        self.assert_violation(restore_checks.check_restored_verdicts, "never")

    def test_lost_request_that_had_no_verdict(self) -> None:
        self.add_call("resolve", create_deposit(9), HISTORY_LOST, 410)
        self.assert_valid()

    def test_missing_never_verdict(self) -> None:
        self.add_call("resolve", create_deposit(2), HISTORY_LOST, 410)
        self.assert_violation(restore_checks.check_restored_verdicts, "HISTORY_LOST")

    def test_credit_without_its_transfer(self) -> None:
        self.append_record("shard:0:9:1", struct.pack("<bqqqi", CREDIT, ACCOUNT, 5, 1, 0))
        self.assert_violation(restore_checks.check_restored_ledger, "posted without a transfer")

    def test_transfer_without_its_credit(self) -> None:
        self.commit_transfer(5)
        self.assert_violation(restore_checks.check_restored_ledger, "not posted")

    def test_wrong_balance(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 19})
        self.assert_violation(restore_checks.check_restored_ledger, "expected balance=12")
