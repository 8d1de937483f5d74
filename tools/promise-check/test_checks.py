"""Shows that each check accepts a valid history, and reports a history with one defect."""

import struct
from base64 import b64encode
from dataclasses import replace

from history_test_case import ACCOUNT, NODE, SHARD, HistoryTestCase, create_deposit, create_verdict
from promise_check import checks, ledger_checks
from promise_check.history import Interval
from promise_check.ledger import FIRST_STREAM_EPOCH, get_shard
from promise_check.operations import CREDIT


class ChecksTest(HistoryTestCase):
    def read_credits(self, transfer_offsets: list[int]) -> None:
        """Reads a log of the payee's shard with one credit for `commit_transfer(5)` per element."""
        shard = get_shard(2)
        records = [
            {
                "offset": offset,
                "requestId": f"shard:{shard}:{FIRST_STREAM_EPOCH + SHARD}:{offset + 1}",
                "payload": b64encode(struct.pack("<bqqqiqq", CREDIT, 2, 5, 1, SHARD, ACCOUNT, origin)).decode(),
                "result": "AA==",
                "timestampMillis": 0,
            }
            for offset, origin in enumerate(transfer_offsets)
        ]
        self.add_call("records", {"shard": shard, "from": 0}, {"records": records, "endOffset": len(records)})

    def test_lost_write(self) -> None:
        self.add_call("write", create_deposit(3), {"outcome": "committed", "offset": 1, "result": "ok"})
        self.assert_violation(checks.check_durability, "record=None")

    def test_commit_after_never(self) -> None:
        self.commit_write(create_deposit(2))
        self.assert_violation(checks.check_final_verdicts, "implies committed")

    def test_diverged_replica(self) -> None:
        self.read_records([self.records[0] | {"result": "AQ=="}])
        self.assert_violation(checks.check_single_log, "offset=0 was read as")

    def test_skipped_record_in_a_subscription(self) -> None:
        self.add_call("long_poll", {"shard": SHARD, "from": 0}, {"records": [], "nextOffset": 1})
        self.assert_violation(checks.check_subscriptions, "offsets=range(0, 1)")

    def test_uncommitted_record_in_a_subscription(self) -> None:
        record = self.records[0] | {"offset": 1}
        self.add_call("long_poll", {"shard": SHARD, "from": 1}, {"records": [record], "nextOffset": 2})
        self.assert_violation(checks.check_subscriptions, "offsets=range(1, 2)")

    def test_truncated_large_record(self) -> None:
        write = create_deposit(3, "AAAA")
        self.add_call("write", write | {"memoRepeats": 1000}, {}, 503)
        self.commit_write(write | {"memoRepeats": 999})
        self.assert_violation(checks.check_payments, "no client sent")

    def test_request_applied_twice(self) -> None:
        self.commit_write(create_deposit(1))
        self.assert_violation(checks.check_sequence_order, "offset=1 follows")

    def test_payment_under_two_request_ids(self) -> None:
        self.commit_write(create_deposit(3))
        self.assert_violation(checks.check_payments, "ghost write")

    def test_overdraft(self) -> None:
        self.commit_transfer(6)
        self.assert_violation(ledger_checks.check_ledger, "insufficient_funds")

    def test_missing_credit(self) -> None:
        self.commit_transfer(5)
        self.assert_violation(ledger_checks.check_ledger, "not posted")

    def test_single_credit(self) -> None:
        self.commit_transfer(5)
        self.add_call("balance", {"account": 2}, {"balance": 0})
        self.read_credits([1])
        self.assert_valid()

    def test_double_credit(self) -> None:
        self.commit_transfer(5)
        self.read_credits([1, 1])
        self.assert_violation(ledger_checks.check_ledger, "already_credited")

    def test_credit_that_names_another_transfer(self) -> None:
        self.commit_transfer(5)
        self.read_credits([0])
        self.assert_violation(ledger_checks.check_credit_origins, "transfer_offset=1")

    def test_reply_with_credited_before_the_credit(self) -> None:
        self.commit_transfer(5)
        self.add_call("write", self.history.calls[-2].request, create_verdict(1) | {"credited": True})
        self.add_call("balance", {"account": 2}, {"balance": 0})
        self.read_credits([1])
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_stale_balance(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 0})
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_stale_page(self) -> None:
        self.read_records([])
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_read_of_a_later_write(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 10})
        self.commit_write(create_deposit(3, "AA=="))
        self.assert_violation(checks.check_linearizability, "first sent after")

    def test_read_and_verdict_without_a_majority(self) -> None:
        self.history.intervals.append(Interval("no_quorum", [NODE], 0, 10))
        self.assert_violation(checks.check_minority_refusal, "kind='balance'")
        self.assert_violation(checks.check_minority_refusal, "kind='resolve'")
        self.assert_violation(checks.check_minority_refusal, "kind='long_poll'")

    def test_stale_long_poll(self) -> None:
        self.add_call("long_poll", {"shard": SHARD, "from": 0}, {"records": [], "nextOffset": 0, "endOffset": 0})
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_commit_of_a_fenced_process(self) -> None:
        self.add_call("session", {"clientId": "a"}, {"epoch": 2, "pendingShards": []})
        self.commit_write(create_deposit(3, "AA=="))
        self.assert_violation(checks.check_fencing, "committed after")

    def test_accepted_payload_mismatch(self) -> None:
        self.add_call("altered_write", create_deposit(1, "AA=="), self.history.calls[0].reply)
        self.assert_violation(checks.check_errors, "PAYLOAD_MISMATCH")

    def test_internal_error(self) -> None:
        self.add_call("balance", {"account": ACCOUNT}, {}, 500)
        self.assert_violation(checks.check_errors, "status=500")

    def test_unrequested_trim(self) -> None:
        self.add_call("resolve", create_deposit(1), {"outcome": "committed", "detailsTrimmed": True})
        self.assert_violation(checks.check_trims, "no trim of offset=0")

    def test_trim_past_a_checkpoint(self) -> None:
        self.add_call("admin", {"shard": SHARD, "beforeOffset": 1}, {"trimOffset": 1, "checkpoints": {"relay": 0}})
        self.assert_violation(checks.check_trims, "exceeds a checkpoint")

    def test_delayed_deletion_of_a_checkpoint(self) -> None:
        self.add_call("change", {"name": "audit"}, {}, 503)
        self.add_call("change", {"name": "audit", "offset": 0}, {})
        self.add_call("checkpoint", {"name": "audit"}, {"readIndex": 9})
        self.assert_violation(checks.check_delayed_changes, "expected audit=0")

    def test_repeated_change_of_a_setting(self) -> None:
        self.add_call("change", {"name": "retentionBytes", "value": 0}, {})
        self.add_call("repeated_change", {"name": "retentionBytes", "value": 1}, {})
        self.add_call("settings", {}, {"retentionBytes": 1})
        self.assert_violation(checks.check_delayed_changes, "expected retentionBytes=0")

    def test_setting_that_another_thread_changes_during_its_read(self) -> None:
        self.add_call("change", {"name": "retentionBytes", "value": 1}, {})
        self.add_call("change", {"name": "retentionBytes", "value": 0}, {})
        self.add_call("settings", {}, {"retentionBytes": 1})
        self.history.calls[-1] = replace(self.history.calls[-1], start=self.history.calls[-2].start)
        self.assert_valid()

    def test_pause_after_the_load_is_no_stall(self) -> None:
        self.history.intervals += [Interval("load", [], 10, 14), Interval("outage", [], 24, 26)]
        self.assert_valid()

    def test_slow_recovery(self) -> None:
        self.history.intervals += [Interval("load", [], 10, 26), Interval("outage", [], 10, 20)]
        self.assert_violation(checks.check_write_availability, "for 6.0 s")

    def test_slow_status(self) -> None:
        self.history.calls.append(replace(self.history.calls[-1], start=10, end=11.5))
        self.assert_violation(checks.check_status_latency, "after 1.50 s")
