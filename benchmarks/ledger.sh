#!/usr/bin/env bash
# On a local cluster with the default heap, prints the servers' processor use for keyed transfers among 12 million accounts and the share
# of the state limit, and then the waits for statements under the peak rate and the rate of the feed.
# With `capacity`, prints only the keyed transfers per second of nodes that are saturated on the first 10 of at least 14 processors.
# Usage: benchmarks/ledger.sh [INSTALLATION_DIRECTORY [transfers|capacity]]
set -euo pipefail
benchmarks=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=benchmarks/local-cluster.sh
source "$benchmarks/local-cluster.sh"

run_bench() {
  echo "{\"name\": \"ledger\", \"idempotencyKeys\": \"random\", $1}" >"$directory/workload.json"
  fencelog bench --workload "$directory/workload.json" --sample-check 2>&1 | grep -E '^(transfers|reads) |servers|violations'
}

if [[ ${2:-} == capacity ]]; then
  mapfile -t processors < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
  (taskset -cp "$(IFS=, && echo "${processors[*]:0:10}")" "$BASHPID" && fencelog cluster up --base-port "$base_port") >/dev/null
  taskset -cp "$(IFS=, && echo "${processors[*]:10}")" $$ >/dev/null
  run_bench '"durationSeconds": 28, "warmupSeconds": 16, "accounts": 3000000, "readsPerWrite": 0, "retentionBytes": 33554432,
    "rate": [{"writesPerSecond": 100000}, {"atSecond": 6, "writesPerSecond": 300000}]'
  exit
fi

fencelog cluster up --base-port "$base_port" >/dev/null
run_bench '"durationSeconds": 20, "warmupSeconds": 10, "readsPerWrite": 0, "rate": [{"writesPerSecond": 100000}]'
curl -s "http://127.0.0.1:$((base_port + 11))/metrics" | grep -E '^fencelog_state_(limit_)?bytes'
[[ ${2:-} != transfers ]] || exit 0

# Each of these accounts gets 50 entries in 20 s, nearly all in different blocks.
run_bench '"durationSeconds": 48, "warmupSeconds": 25, "accounts": 20000, "zipfExponent": 0' &
sleep 5
java -cp "$libraries" "$benchmarks/calls/StatementCost.java" \
  "127.0.0.1:$((base_port + 10))" 20000 40 25
wait
