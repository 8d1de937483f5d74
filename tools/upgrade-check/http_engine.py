"""Pays over HTTP with idempotency keys, and repeats a call on another node after a 503 or a broken connection, as the manual asks.

Usage: http_engine.py FIRST_ACCOUNT HTTP_PORT... For each line of input, it prints the number of payments. At the end of its input,
it checks the payees' balances. Any other error and any wrong answer make it exit with 1.
"""

import http.client
import itertools
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

PAYER_COUNT = 8
FUNDS = 1_000_000_000_000
TIMEOUT_SECONDS = 120


class Payer:
    """One account that pays the next one, over one connection at a time."""

    def __init__(self, account: int, ports: list[int]) -> None:
        self.account = account
        self.offsets: list[int] = []
        self.ports = itertools.cycle(random.sample(ports, len(ports)))
        self.connection = self.create_connection()

    def create_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection("127.0.0.1", next(self.ports), timeout=10)

    def send_call(self, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                self.connection.request("POST" if body else "GET", path, json.dumps(body).encode() if body else None)
                response = self.connection.getresponse()
                reply = dict(json.load(response))
                if response.status != 503:
                    assert response.status == 200, f"{path} with body={body} got status={response.status}: {reply}"
                    return reply
            except (OSError, http.client.HTTPException):
                pass
            self.connection.close()
            self.connection = self.create_connection()
            time.sleep(0.05)
        raise TimeoutError(f"{path} with body={body} got no answer within {TIMEOUT_SECONDS} s")

    def post_transfer(self, index: int) -> int:
        body = {"idempotencyKey": f"payment-{index}", "debitAccount": self.account, "creditAccount": self.account + 1, "amount": 1}
        return int(self.send_call("/v1/ledger/transfers", body)["offset"])

    def fetch_balance(self, account: int) -> int:
        return int(self.send_call(f"/v1/ledger/accounts/{account}")["balance"])

    def send_payments(self, stop_event: threading.Event) -> None:
        self.send_call("/v1/ledger/deposits", {"idempotencyKey": "funding", "account": self.account, "amount": FUNDS})
        while not stop_event.is_set():
            self.offsets.append(self.post_transfer(len(self.offsets)))
            index = random.randrange(len(self.offsets))
            offset = self.post_transfer(index)
            assert offset == self.offsets[index], f"payment-{index} got offset={offset}, expected {self.offsets[index]}"
            balance = self.fetch_balance(self.account)
            assert balance == FUNDS - len(self.offsets), f"account={self.account} has balance={balance} after {len(self.offsets)} payments"
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (balance := self.fetch_balance(self.account + 1)) < len(self.offsets) and time.monotonic() < deadline:
            time.sleep(0.05)
        assert balance == len(self.offsets), f"account={self.account + 1} has balance={balance}, expected {len(self.offsets)}"


def main() -> None:
    first_account, *ports = map(int, sys.argv[1:])
    payers = [Payer(first_account + 2 * index, ports) for index in range(PAYER_COUNT)]
    stop_event = threading.Event()
    with ThreadPoolExecutor(PAYER_COUNT) as pool:
        futures = [pool.submit(payer.send_payments, stop_event) for payer in payers]
        while sys.stdin.readline() and not any(future.done() for future in futures):
            print(sum(len(payer.offsets) for payer in payers), flush=True)
        stop_event.set()
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
