# shellcheck shell=bash disable=SC2034,SC2154
# Sourced by a benchmark that has set $benchmarks, and whose first argument is an installation, by default this checkout.
# Defines `fencelog` for a local cluster in a temporary $directory, which ends with the benchmark.
installation=$(realpath "${1:-$benchmarks/..}")
libraries="$installation/lib/*:$installation/cli/target/runtime/*"
base_port=${FENCELOG_BASE_PORT:-7400}
directory=$(mktemp -d)
fencelog() { "$installation/bin/fencelog" "$@" --dir "$directory/cluster"; }
trap 'fencelog cluster down >/dev/null; rm -rf "$directory"' EXIT
