#!/usr/bin/env bash
# On a new local cluster without clients, prints the nodes' processor time, resident memory and elections over SECONDS.
# Usage: benchmarks/idle.sh [INSTALLATION_DIRECTORY [SECONDS [CLUSTER_UP_OPTION...]]]
set -euo pipefail
benchmarks=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=benchmarks/local-cluster.sh
source "$benchmarks/local-cluster.sh"
duration_seconds=${2:-120}

get_cpu_ticks() {
  for pid in "${node_pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{total += $14 + $15} END {print total}'
}

count_elections() {
  cat "$directory"/cluster/node-*/server.log | grep -c 'leading after an election' || true
}

fencelog cluster up --base-port "$base_port" "${@:3}" >/dev/null
mapfile -t node_pids < <(cat "$directory"/cluster/node-*/pid)
# The compilations that follow the start take most of an idle node's time for about two minutes.
sleep "$duration_seconds"
start_ticks=$(get_cpu_ticks) start_elections=$(count_elections)
sleep "$duration_seconds"
core_percent=$(awk "BEGIN {print ($(get_cpu_ticks) - $start_ticks) * 100 / $(getconf CLK_TCK) / $duration_seconds / ${#node_pids[@]}}")
resident_mib=$(ps -o rss= -p "${node_pids[*]}" | awk '{total += $1} END {print int(total / NR / 1024)}')
echo "corePercentPerNode=$core_percent residentMiBPerNode=$resident_mib elections=$(($(count_elections) - start_elections))"
