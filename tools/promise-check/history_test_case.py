"""A valid history, to which each test adds one defect."""

import unittest
from base64 import b64encode

from promise_check import checks
from promise_check.analysis import Analysis
from promise_check.history import Call, CallKind, History, Json
from promise_check.ledger import get_shard
from promise_check.operations import encode_payload

ACCOUNT = 1
SHARD = get_shard(ACCOUNT)
NODE = 1


def create_deposit(sequence: int, memo: str = "") -> Json:
    return {"requestId": f"a:{SHARD}:1:{sequence}", "account": ACCOUNT, "amount": 5, "memo": memo}


def create_keyed_deposit(key: str, amount: int = 7) -> Json:
    return {"idempotencyKey": key, "account": ACCOUNT, "amount": amount, "memo": b64encode(key.encode()).decode()}


def create_verdict(offset: int) -> Json:
    return {"outcome": "committed", "shard": SHARD, "offset": offset, "result": "ok"}


class HistoryTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.history = History()
        self.records: list[Json] = []
        self.commit_write(create_deposit(1))
        self.add_call("resolve", create_deposit(2), {"outcome": "never"})
        self.add_call("balance", {"account": ACCOUNT}, {"balance": 5})
        self.add_call("long_poll", {"shard": SHARD, "from": 0}, {"records": self.records.copy(), "nextOffset": 1, "endOffset": 1})
        self.add_call("status", {}, {})
        self.assert_valid()

    def create_analysis(self) -> Analysis:
        return Analysis(self.history)

    def assert_valid(self) -> None:
        for check in checks.CHECKS:
            self.assertEqual(list(check(self.create_analysis())), [])

    def add_call(self, kind: CallKind, request: Json, reply: Json, status: int = 200) -> None:
        start = len(self.history.calls) + 1
        self.history.calls.append(Call(kind, NODE, start, start + 0.5, request, status, reply))

    def read_records(self, records: list[Json]) -> None:
        self.add_call("records", {"shard": SHARD, "from": 0}, {"records": records.copy(), "endOffset": len(records)})

    def append_record(self, request_id: str, payload: bytes, **fields: object) -> None:
        record = {"offset": len(self.records), "requestId": request_id, "payload": b64encode(payload).decode()}
        self.records.append(record | {"result": "AA==", "timestampMillis": 0, **fields})
        self.read_records(self.records)

    def commit_write(self, write: Json) -> None:
        self.add_call("write", write, create_verdict(len(self.records)))
        self.append_record(write["requestId"], encode_payload(write))

    def commit_keyed_write(self, write: Json, **fields: object) -> None:
        self.add_call("keyed_write", write, create_verdict(len(self.records)) | {"duplicate": False})
        keys = {"key": str(ACCOUNT), "idempotencyKey": write["idempotencyKey"]}
        self.append_record(f"key:{SHARD}:8:{len(self.records)}", encode_payload(write), **keys, **fields)

    def commit_transfer(self, amount: int) -> None:
        accounts = {"debitAccount": ACCOUNT, "creditAccount": 2}
        self.commit_write({"requestId": f"a:{SHARD}:1:3", "amount": amount, "memo": "", **accounts})

    def assert_violation(self, check: checks.Check, expected_text: str) -> None:
        self.assertIn(expected_text, "\n".join(check(self.create_analysis())))
