"""Histories with one defect in the handling of an idempotency key."""

from history_test_case import NODE, HistoryTestCase, create_keyed_deposit, create_verdict
from promise_check import checks, key_checks
from promise_check.history import Interval
from promise_check.operations import encode_payload

PAID, CANCELLED, ABSENT = map(create_keyed_deposit, ["paid", "cancelled", "absent"])


class KeyChecksTest(HistoryTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.add_call("keyed_lookup", PAID, {"error": "NOT_FOUND"}, 404)
        self.commit_keyed_write(PAID)
        self.add_call("keyed_write", PAID, create_verdict(1) | {"duplicate": True})
        self.add_call("keyed_write", PAID | {"amount": 8}, {"error": "PAYLOAD_MISMATCH"}, 409)
        self.add_call("keyed_resolve", CANCELLED, {"outcome": "never"})
        self.assert_valid()

    def test_key_applied_twice(self) -> None:
        self.commit_keyed_write(PAID)
        self.assert_violation(key_checks.check_keys_applied_once, "one key was applied as")
        self.assert_violation(key_checks.check_keys_applied_once, "2 replies with duplicate=false")

    def test_uuid_applied_in_both_letter_cases(self) -> None:
        self.commit_both_letter_cases("0194f3a2-7b1c-7def-8a3b-5c6d7e8f9a0b")
        self.assert_violation(key_checks.check_keys_applied_once, "one key was applied as")

    def test_ulid_applied_in_both_letter_cases(self) -> None:
        self.commit_both_letter_cases("01jh2v7m9qxw4t8zk3r5n6bcde")
        self.assert_violation(key_checks.check_keys_applied_once, "one key was applied as")

    def test_other_keys_are_case_sensitive(self) -> None:
        self.add_call("keyed_write", PAID | {"idempotencyKey": "PAID"}, create_verdict(1) | {"duplicate": True})
        self.assert_violation(key_checks.check_key_verdicts, "record=None")

    def commit_both_letter_cases(self, key: str) -> None:
        self.commit_keyed_write(create_keyed_deposit(key.lower()))
        self.commit_keyed_write(create_keyed_deposit(key.upper()))

    def test_commit_after_never(self) -> None:
        self.commit_keyed_write(CANCELLED)
        self.assert_violation(key_checks.check_key_verdicts, "'never'")

    def test_lost_write(self) -> None:
        self.add_call("keyed_write", ABSENT, create_verdict(2))
        self.assert_violation(key_checks.check_key_verdicts, "record=None")

    def test_repetition_with_another_result(self) -> None:
        self.add_call("keyed_write", PAID, create_verdict(1) | {"result": "overflow"})
        self.assert_violation(key_checks.check_key_verdicts, "overflow")

    def test_result_lost_in_a_trim(self) -> None:
        self.add_call("keyed_write", PAID, {"outcome": "committed", "detailsTrimmed": True})
        self.assert_violation(key_checks.check_key_verdicts, "detailsTrimmed")

    def test_accepted_payload_mismatch(self) -> None:
        self.add_call("keyed_write", PAID | {"amount": 8}, create_verdict(1))
        self.assert_violation(key_checks.check_key_verdicts, "'amount': 8")

    def test_mismatch_for_the_same_payload(self) -> None:
        self.add_call("keyed_write", PAID, {"error": "PAYLOAD_MISMATCH"}, 409)
        self.assert_violation(key_checks.check_key_verdicts, "PAYLOAD_MISMATCH")

    def test_lookup_misses_a_verdict(self) -> None:
        self.add_call("keyed_lookup", CANCELLED, {"error": "NOT_FOUND"}, 404)
        self.assert_violation(key_checks.check_key_lookups, "had a verdict")

    def test_lookup_misses_a_record_that_was_read(self) -> None:
        self.append_record("key:0:8:2", encode_payload(ABSENT | {"memo": ""}), key="1", idempotencyKey="absent")
        self.add_call("keyed_lookup", ABSENT, {"error": "NOT_FOUND"}, 404)
        self.assert_violation(checks.check_linearizability, "stale read")

    def test_never_without_a_resolve(self) -> None:
        self.add_call("keyed_lookup", ABSENT, {"outcome": "never"})
        self.assert_violation(key_checks.check_key_lookups, "no Resolve")

    def test_lookup_without_a_majority(self) -> None:
        self.history.intervals.append(Interval("no_quorum", [NODE], 0, 20))
        self.assert_violation(checks.check_minority_refusal, "kind='keyed_lookup'")
        self.assert_violation(checks.check_minority_refusal, "kind='keyed_write'")
