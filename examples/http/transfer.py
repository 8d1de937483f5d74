#!/usr/bin/env python3
"""Posts one transfer exactly once over HTTP, whichever nodes fail. Needs the standard library only.

Usage: transfer.py CLIENT_ID DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT NODE_URL...
"""

import argparse
import http.client
import json
import secrets
import sys
import time
import urllib.error
import urllib.request
import zlib
from collections import Counter
from typing import Any

TIMEOUT_SECONDS = 2
RETRY_DELAY_SECONDS = 0.1
ATTEMPTS_BEFORE_RESOLVE = 3
MAX_ATTEMPTS = 100
EXIT_UNKNOWN = 4

JsonObject = dict[str, Any]


class UnavailableError(Exception):
    """No node answered. The call may still take effect."""


class RefusedError(Exception):
    """A node answered with a 4xx status, so the same call cannot succeed."""


class Session:
    """One epoch of a client ID. Opening it fences any earlier process with that ID."""

    def __init__(self, node_urls: list[str], client_id: str) -> None:
        self.node_urls = list(node_urls)
        self.client_id = client_id
        self.last_sequences: Counter[int] = Counter()
        current_epoch = self.call_cluster(f"/v1/clients/{client_id}")["epoch"]
        # Every attempt carries the same nonce, so a retry after a lost reply gets the same epoch.
        grant = {"clientId": client_id, "nonce": secrets.token_hex(16), "expectedEpoch": current_epoch}
        reply = self.call_cluster("/v1/sessions", grant)
        self.epoch: int = reply["epoch"]
        self.shard_count: int = reply["shardCount"]

    def call_cluster(self, path: str, body: JsonObject | None = None, attempt_count: int = MAX_ATTEMPTS) -> JsonObject:
        """Sends the same call to one node after another, up to attempt_count times."""
        data = None if body is None else json.dumps(body).encode()
        for _ in range(attempt_count):
            try:
                with urllib.request.urlopen(self.node_urls[0] + path, data, TIMEOUT_SECONDS) as response:
                    return json.load(response)
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                    raise RefusedError(error.read().decode()) from error
                print(f"{self.node_urls[0]}{path}: {error}", file=sys.stderr)
            self.node_urls.append(self.node_urls.pop(0))
            time.sleep(RETRY_DELAY_SECONDS)
        raise UnavailableError(f"no reply to {path} with body {body} in {attempt_count} attempts")

    def commit_once(self, path: str, key_account: int, fields: JsonObject) -> JsonObject:
        """Commits one ledger operation on the shard of key_account, and returns its verdict."""
        shard = zlib.crc32(str(key_account).encode()) % self.shard_count
        while True:
            self.last_sequences[shard] += 1
            # An application stores request_id with its payment here, and resolves it after a crash.
            request_id = f"{self.client_id}:{shard}:{self.epoch}:{self.last_sequences[shard]}"
            try:
                verdict = self.call_cluster(path, {"requestId": request_id, **fields}, ATTEMPTS_BEFORE_RESOLVE)
            except UnavailableError:
                verdict = self.call_cluster("/v1/ledger/resolve", {"requestId": request_id})
            if verdict["outcome"] == "committed":
                return verdict
            if verdict.get("sessionClosed"):
                raise RefusedError(f"{request_id} is never: epoch {self.epoch} was closed by another process")
            # Only a never verdict makes a new request ID safe: no delayed copy of the old one can commit now.
            print(f"{request_id} is never; sending a new request", file=sys.stderr)


def post_transfer(session: Session, debit_account: int, credit_account: int, amount: int) -> int:
    """Prints the transfer's verdict, and returns the exit code."""
    # Decimal strings carry all 64 bits; a bare number beyond 2^53 - 1 is refused.
    accounts = {"debitAccount": str(debit_account), "creditAccount": str(credit_account)}
    fields = {**accounts, "amount": str(amount), "waitForCredit": True}
    verdict = session.commit_once("/v1/ledger/transfers", debit_account, fields)
    print(json.dumps(verdict))
    if verdict.get("detailsTrimmed"):
        return EXIT_UNKNOWN
    if verdict["result"] != "ok":
        return 1
    if "pairNumber" in verdict and not verdict.get("credited"):
        # The debit is final, so a failure exit code here would invite a second payment.
        print("the credit may still be in transit; the cluster pays it", file=sys.stderr)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description="Posts one transfer exactly once.")
    parser.add_argument("client_id")
    parser.add_argument("debit_account", type=int)
    parser.add_argument("credit_account", type=int)
    parser.add_argument("amount", type=int)
    parser.add_argument("node_urls", nargs="+", metavar="node_url", help="for example http://localhost:7411")
    arguments = parser.parse_args()
    try:
        session = Session(arguments.node_urls, arguments.client_id)
        return post_transfer(session, arguments.debit_account, arguments.credit_account, arguments.amount)
    except (UnavailableError, RefusedError) as error:
        print(error, file=sys.stderr)
        return EXIT_UNKNOWN if isinstance(error, UnavailableError) else 1


if __name__ == "__main__":
    sys.exit(main())
