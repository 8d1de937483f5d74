#!/usr/bin/env bash
# Usage: grow-and-shrink.sh RATE SECONDS [CLUSTER_UP_OPTION...]
# Runs keyed transfers at RATE for SECONDS on five local nodes, which grow to fifteen after 25 s. Then it removes the ten new ones.
# Prints the duration of both changes, and the report of `bench`. FENCELOG selects another installation's command.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
fencelog=${FENCELOG:-$root/bin/fencelog}
rate=$1 seconds=$2
cd "$(mktemp -d)"
trap 'jobs -pr | xargs -r kill || true; "$fencelog" cluster down --dir cluster >&2 || true; rm -rf "$PWD"' EXIT

change_nodes() {
  local start=$SECONDS
  "$fencelog" node "$@" --dir cluster 2>>progress.log || { tail -n 3 progress.log && return 1; }
  echo "node $1 ran from second $start to $SECONDS"
}

"$fencelog" cluster up --dir cluster "${@:3}" >&2
jq '.accounts = 1000000' "$root/workloads/keys-peak.json" >workload.json
"$fencelog" bench --dir cluster --workload workload.json --rate "$rate" --duration "$seconds" >bench.log 2>&1 &
bench=$!
until grep -q ^funded bench.log; do kill -0 "$bench" && sleep 0.2; done
SECONDS=0
sleep 25
change_nodes add {6..15}
sleep 5
change_nodes remove {6..15}
((SECONDS < seconds)) || echo "the load ended before the second change" >&2
status=0
wait "$bench" || status=$?
cat bench.log
exit "$status"
