#!/usr/bin/env bash
# Usage: replay-file.sh LINE_COUNT ZIPF_EXPONENT [CLUSTER_UP_OPTION...]
# The drill after a site's loss. A cluster with a continuous archive posts a generated file of payments, and its follower is killed
# after the first tenth. The script restores the archive, times `ledger replay` of the whole file, and compares the two audits and the last payees' balances.
# Payers and payees are drawn from 12 million accounts; an exponent of 0 is uniform. A payer without enough money first gets a deposit.
# ARCHIVE names an empty location in place of a directory, STORE_OPTIONS adds options for it, and FENCELOG selects another installation's command.
set -euo pipefail
fencelog=${FENCELOG:-$(dirname "$(readlink -f "$0")")/../bin/fencelog}
read -ra store_options <<<"${STORE_OPTIONS:-}"
archive=${ARCHIVE:-backups}
cd "$(mktemp -d)"
trap 'jobs -pr | xargs -r kill || true; "$fencelog" cluster down --dir original >&2 || true
  "$fencelog" cluster down --dir restored >&2 || true; rm -rf "$PWD"' EXIT

describe_ledger() {
  "$fencelog" ledger audit --dir "$1" --timeout 1m
  for account in $(tail -n 5 lost.jsonl | jq '.creditAccount // .account'); do "$fencelog" ledger balance "$account" --dir "$1"; done
}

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
"$fencelog" backup create --follow --dir original --to "$archive" "${store_options[@]}" >follower.log &
follower=$!
head -n $(($1 / 10)) lost.jsonl >archived.jsonl
"$fencelog" ledger replay archived.jsonl --dir original --timeout 30s >&2
until grep -qv 'with 0 records' follower.log; do kill -0 "$follower" && sleep 0.2 || exit 1; done
kill -KILL "$follower"
"$fencelog" ledger replay lost.jsonl --dir original --timeout 30s >&2
describe_ledger original >expected
"$fencelog" cluster down --dir original >&2
time "$fencelog" cluster up --dir restored --restore-from "$archive" "${store_options[@]}" "${@:3}" >&2
time "$fencelog" ledger replay lost.jsonl --dir restored --timeout 30s
"$fencelog" keys reconcile --yes --dir restored >&2
describe_ledger restored >actual
cat actual
cmp actual expected
