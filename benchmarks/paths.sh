#!/usr/bin/env bash
# On a new local cluster, prints the capacity and the waits of keyed transfers, one hot account, reads, lookups, Resolves and HTTP.
# INSTALLATION_DIRECTORY may hold release 0.5.0 or later. Each path takes three phases of SECONDS. See calls/PathCost.java.
# Usage: benchmarks/paths.sh [INSTALLATION_DIRECTORY [SECONDS [PATH...]]]
set -euo pipefail
benchmarks=$(cd "$(dirname "$0")" && pwd)
installation=$(realpath "${1:-$benchmarks/..}")
base_port=${FENCELOG_BASE_PORT:-7400}
directory=$(mktemp -d)
fencelog() { "$installation/bin/fencelog" "$@" --dir "$directory/cluster"; }
trap 'fencelog cluster down >/dev/null; rm -rf "$directory"' EXIT

fencelog cluster up --base-port "$base_port" >/dev/null
class_path="$directory:$installation/lib/*:$installation/cli/target/runtime/*"
javac -proc:none -cp "$class_path" -d "$directory" "$benchmarks"/{calls/PathCost,http/HttpPool}.java
java -XX:+UseParallelGC -XX:ParallelGCThreads=4 -Xms2g -Xmx2g -cp "$class_path" io.fencelog.harness.bench.PathCost \
  "$base_port" "${2:-5}" "${@:3}"
