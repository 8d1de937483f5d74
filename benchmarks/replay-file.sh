#!/usr/bin/env bash
# Usage: replay-file.sh LINE_COUNT ZIPF_EXPONENT [CLUSTER_UP_OPTION...]
# Restores an empty ledger, so that its shards are closed, and times `ledger replay` of a generated file on it. Payers and payees
# are drawn from 12 million accounts; an exponent of 0 is uniform. A payer without enough money first gets a deposit.
set -euo pipefail
fencelog=$(dirname "$(readlink -f "$0")")/../bin/fencelog
cd "$(mktemp -d)"
trap '"$fencelog" cluster down --dir restored >&2 || true; rm -rf "$PWD"' EXIT

python3 - "$1" "$2" >lost.jsonl <<'END'
import collections, json, random, sys, uuid
line_count, power = int(sys.argv[1]), 1 - float(sys.argv[2])
balances, counts = collections.Counter(), collections.Counter()
def draw_account():
    return int((1 + random.random() * (12e6 ** power - 1)) ** (1 / power))
def print_line(payer, operation, **fields):
    counts[payer] += 1
    counts["all"] += 1
    print(json.dumps(dict(operation=operation, idempotencyKey=str(uuid.uuid4()), **fields)))
while counts["all"] < line_count:
    payer, payee, amount = draw_account(), draw_account(), random.randint(1, 100)
    if balances[payer] < amount:
        balances[payer] += 10_000
        print_line(payer, "deposit", account=payer, amount=10_000)
    if payer != payee:
        balances.update({payer: -amount, payee: amount})
        print_line(payer, "transfer", debitAccount=payer, creditAccount=payee, amount=amount)
print("the busiest payer has", counts.most_common(2)[1][1], "lines", file=sys.stderr)
END
"$fencelog" cluster up --dir original "${@:3}" >&2
"$fencelog" backup create --dir original --to backups >&2
"$fencelog" cluster down --dir original >&2
"$fencelog" cluster up --dir restored --restore-from backups "${@:3}" >&2
time "$fencelog" ledger replay lost.jsonl --dir restored --timeout 30s
"$fencelog" ledger audit --dir restored
