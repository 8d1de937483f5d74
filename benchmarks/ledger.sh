#!/usr/bin/env bash
# On a local cluster with the default heap, prints the servers' processor use for keyed transfers among 12 million accounts and the share
# of the state limit, and then the waits for statements under the peak rate and the rate of the feed.
# Usage: benchmarks/ledger.sh [INSTALLATION_DIRECTORY [transfers]]
set -euo pipefail
benchmarks=$(cd "$(dirname "$0")" && pwd)
installation=$(realpath "${1:-$benchmarks/..}")
base_port=${FENCELOG_BASE_PORT:-7400}
directory=$(mktemp -d)
fencelog() { "$installation/bin/fencelog" "$@" --dir "$directory/cluster"; }
trap 'fencelog cluster down >/dev/null; rm -rf "$directory"' EXIT

run_bench() {
  echo "{\"name\": \"ledger\", \"idempotencyKeys\": \"random\", $1}" >"$directory/workload.json"
  fencelog bench --workload "$directory/workload.json" --sample-check 2>&1 | grep -E '^(transfers|reads) |servers|violations'
}

fencelog cluster up --base-port "$base_port" >/dev/null
run_bench '"durationSeconds": 20, "warmupSeconds": 10, "readsPerWrite": 0, "rate": [{"writesPerSecond": 100000}]'
curl -s "http://127.0.0.1:$((base_port + 11))/metrics" | grep -E '^fencelog_state_(limit_)?bytes'
[[ ${2:-} != transfers ]] || exit 0

# Each of these accounts gets 50 entries in 20 s, nearly all in different blocks.
run_bench '"durationSeconds": 48, "warmupSeconds": 25, "accounts": 20000, "zipfExponent": 0' &
sleep 5
java -cp "$installation/lib/*:$installation/cli/target/runtime/*" "$benchmarks/calls/StatementCost.java" \
  "127.0.0.1:$((base_port + 10))" 20000 40 25
wait
