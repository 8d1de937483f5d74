#!/usr/bin/env bash
# Usage: backup-at-peak.sh [CLUSTER_UP_OPTION...]
# Runs the peak workload six times on one temporary cluster, alternately without and with a full backup in progress, and
# prints the commit latencies of each run. Then times a backup of the idle cluster, and the restore of one node.
set -euo pipefail
fencelog=$(dirname "$(readlink -f "$0")")/../bin/fencelog
cd "$(mktemp -d)"
trap '"$fencelog" cluster down --dir cluster >&2 || true; rm -rf "$PWD"' EXIT

# The backup starts when bench reports the last second of its warm-up.
run_bench() {
  "$fencelog" bench --dir cluster --warmup 8 --duration 24 2>&1 | while read -r line; do
    case $line in
      '8 s '*) if [[ $1 == with ]]; then "$fencelog" backup create --dir cluster --to backups 2>&1 </dev/null | tail -n 1; fi ;;
      'per second'* | transfers* | checked* | error*) echo "$1 backup: $line" ;;
    esac
  done
  rm -rf backups
}

"$fencelog" cluster up --dir cluster "$@" >&2
for mode in without with without with without with; do run_bench "$mode"; done
time "$fencelog" backup create --dir cluster --to backups
"$fencelog" cluster down --dir cluster >&2
time "$fencelog" restore --from backups --config cluster/cluster.yaml --node 1 --data "$PWD/restored"
