#!/usr/bin/env bash
# On a new local cluster, prints the capacity and the waits of keyed transfers, one hot account, reads, lookups, Resolves and HTTP.
# INSTALLATION_DIRECTORY may hold release 0.5.0 or later. Each path takes four phases of SECONDS. See calls/PathCost.java.
# Usage: benchmarks/paths.sh [INSTALLATION_DIRECTORY [SECONDS [PATH...]]]
set -euo pipefail
benchmarks=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=benchmarks/local-cluster.sh
source "$benchmarks/local-cluster.sh"

fencelog cluster up --base-port "$base_port" >/dev/null
class_path="$directory:$libraries"
javac -proc:none -cp "$class_path" -d "$directory" "$benchmarks"/{calls/PathCost,http/HttpPool}.java
java -XX:+UseParallelGC -XX:ParallelGCThreads=4 -Xms2g -Xmx2g -cp "$class_path" io.fencelog.harness.bench.PathCost \
  "$base_port" "${2:-5}" "${@:3}"
