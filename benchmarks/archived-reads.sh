#!/usr/bin/env bash
# Usage: archived-reads.sh RATE [CLUSTER_UP_OPTION...]
# Runs keyed transfers at RATE with an archive in a directory, and trims four shards. Four HTTP readers then read their retained records
# for 10 s, and their trimmed ones for 10 s. Prints the median of the commits' p50 and p99 in the seconds of each phase, and after both.
# FENCELOG selects another installation's command.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
fencelog=${FENCELOG:-$root/bin/fencelog}
cd "$(mktemp -d)"
trap 'jobs -pr | xargs -r kill || true; "$fencelog" cluster down --dir cluster >&2 || true; rm -rf "$PWD"' EXIT

# Repeatedly reads as many records of shard $1 as are trimmed, from offset $2 on, until the time $3. Prints their number.
read_records() {
  local url="http://127.0.0.1:$http_port/v1/shards/$1/records" trim_offset=${trim_offsets[$1]} index=0 count=0
  while ((SECONDS < $3 && trim_offset > 1000)); do
    count=$((count + $(curl -sf --noproxy '*' "$url?from=$(($2 + index))&limit=1000" | grep -o '"offset"' | wc -l)))
    index=$((index + 2000 > trim_offset ? 0 : index + 1000))
  done
  echo "$count"
}

# Prints the median of column $1 in the seconds $2 through $3 of the report.
find_median() {
  awk -v column="$1" -v first="$2" -v last="$3" '$2 == "s" && $1 >= first && $1 <= last { print $column }' bench.log |
    sort -n | awk '{ values[NR] = $1 } END { print values[int((NR + 1) / 2)] }'
}

"$fencelog" cluster up --dir cluster "${@:2}" >&2
"$fencelog" cluster down --dir cluster >&2
echo "archive: $PWD/archive" >>cluster/cluster.yaml
"$fencelog" cluster up --dir cluster >&2
http_port=$(grep -om1 'httpPort: [0-9]*' cluster/cluster.yaml | cut -d ' ' -f 2)
"$fencelog" backup create --follow --dir cluster --to archive >follower.log &
jq '.accounts = 1000000 | .warmupSeconds = 10' "$root/workloads/keys-peak.json" >workload.json
"$fencelog" bench --dir cluster --workload workload.json --rate "$1" --duration 42 --sample-check >bench.log 2>&1 &
bench=$!
until grep -qs ^funded bench.log; do kill -0 "$bench" && sleep 0.2 || exit 1; done
SECONDS=0
sleep 6
trim_offsets=()
for shard in 0 1 2 3; do
  end_offset=$(curl -sf --noproxy '*' "http://127.0.0.1:$http_port/v1/shards/$shard/records?limit=1" | jq -r .endOffset)
  trim_offsets[shard]=$("$fencelog" trim --shard "$shard" --before "$end_offset" --yes --dir cluster | grep -oP 'trimOffset=\K\d+')
done
sleep $((SECONDS < 15 ? 15 - SECONDS : 0))
for shard in 0 1 2 3; do
  { read_records "$shard" "${trim_offsets[shard]}" 25 >"retained-$shard" && read_records "$shard" 0 35 >"trimmed-$shard"; } &
done
wait "$bench"
for name in retained trimmed; do echo "read $(awk '{ sum += $1 } END { print sum }' "$name"-*) $name records in 10 s"; done
for phase in "retained 16 25" "trimmed 26 35" "none 37 42"; do
  read -r name first last <<<"$phase"
  echo "$name: p50 $(find_median 6 "$first" "$last") ms, p99 $(find_median 8 "$first" "$last") ms"
done
grep -E '^(transfers|checked)' bench.log
