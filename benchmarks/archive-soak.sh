#!/usr/bin/env bash
# Usage: archive-soak.sh RATE SECONDS s3://BUCKET/PREFIX STORE_PID [CLUSTER_UP_OPTION...]
# Runs transfers under random keys with createdAtMillis, with short retentions of records and keys, and an archive in an S3 server of your own, such as
# `.ci/s3-server`. Meanwhile it prunes, kills and pauses two followers, kills nodes, and pauses the server's process STORE_PID. It fails
# unless the disk and the live heap of node 1, which it never kills, level off; that takes SECONDS of 900 or more. Then it verifies the archive,
# compares the records that the nodes serve from offset 0 with the offsets they must have, and audits a restored cluster.
# FENCELOG selects another installation's command.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
fencelog=${FENCELOG:-$root/bin/fencelog}
rate=$1 seconds=$2 location=$3 store_pid=$4
cd "$(mktemp -d)"

stop_processes() {
  local status=$?
  kill -CONT "$store_pid"
  jobs -p | xargs -r kill -KILL || true
  for name in cluster restored; do "$fencelog" cluster down --dir "$name" >&2 || true; done
  if ((status == 0)); then rm -rf "$PWD"; else echo "the logs and the data are in $PWD" >&2; fi
}
trap stop_processes EXIT

start_follower() {
  "$fencelog" backup create --follow --dir cluster --to "$location" --s3-path-style >>"follower-$1.log" 2>&1 &
  followers[$1]=$!
}

pause_process() {
  kill -STOP "$1"
  sleep "$2"
  kill -CONT "$1"
}

inject_fault() {
  local index=$((RANDOM % 2)) node=$((RANDOM % (node_count - 1) + 2))
  case $(($1 % 5)) in
    0) kill -KILL "${followers[index]}" && start_follower "$index" ;;
    1) kill -KILL "$(cat "cluster/node-$node/pid")" && sleep 3 && "$fencelog" cluster start-node "$node" --dir cluster >/dev/null ;;
    2) pause_process "$store_pid" 12 ;;
    3) pause_process "${followers[index]}" 15 ;;
    4) "$fencelog" backup prune --keep 20s "$location" --s3-path-style ;;
  esac
}

# Prints the second, and the MiB of node 1's directory and of its live heap.
sample_node() {
  echo "$SECONDS $(du -sm cluster/node-1/data 2>/dev/null | cut -f1)" \
    "$(jcmd "$(cat cluster/node-1/pid)" GC.class_histogram | awk '/^Total/ { print int($3 / 2 ^ 20) }')"
}

# Compares the maximum of column $1 in the last third of the samples with that in the second third.
check_level() {
  awk -v column="$1" -v name="$2" -v count="$(wc -l <samples)" '
    { third = int(3 * (NR - 1) / count); if ($column > maxima[third]) maxima[third] = $column }
    END {
      print name " of node 1, maximum in each third: " maxima[0] ", " maxima[1] " and " maxima[2] " MiB"
      exit !(maxima[1] > 0 && maxima[2] <= 1.15 * maxima[1])
    }' samples
}

"$fencelog" cluster up --dir cluster "${@:5}" >&2
"$fencelog" cluster down --dir cluster >&2
printf 'archive: %s\ns3PathStyle: true\n' "$location" >>cluster/cluster.yaml
"$fencelog" cluster up --dir cluster >&2
"$fencelog" config set retentionBytes 1000000 --dir cluster
"$fencelog" config set idempotencyKeyRetentionMillis 120000 --dir cluster
"$fencelog" config set requireKeyTime 1 --dir cluster
node_count=$(find cluster -name pid | wc -l)
followers=()
start_follower 0
start_follower 1
jq '.accounts = 200000 | .idempotencyKeys = "timed"' "$root/workloads/keys-peak.json" >workload.json
"$fencelog" bench --dir cluster --workload workload.json --rate "$rate" --duration "$seconds" --sample-check >bench.log 2>&1 &
bench=$!
end=$((SECONDS + seconds))
for ((step = 0; SECONDS < end; step++)); do
  sleep 6
  inject_fault "$step"
  ((step % 5 != 4)) || sample_node | tee -a samples
done
status=0
wait "$bench" || status=$?
check_level 2 disk || status=1
check_level 3 heap || status=1
grep -Ev '^ *[0-9]+ s ' bench.log
sleep 15
kill -0 "${followers[@]}"
echo "backups: $(grep -ch ^Created follower-*.log | xargs); warnings: $(grep -ch warning: follower-*.log | xargs)"
"$fencelog" backup verify "$location" --s3-path-style

"$fencelog" backup list "$location" --s3-path-style --json | jq -r '.backups[-1].endOffsets | to_entries[] | "\(.key) \(.value)"' >end-offsets
"$fencelog" read --dir cluster --shard 0 --limit 1 --json | jq -r '"shard 0 is trimmed below offset \(.records[0].offset)"'
while read -r shard end_offset; do
  "$fencelog" read --dir cluster --shard "$shard" --from 0 --limit "$end_offset" </dev/null | grep -oP '^shard=\d+ offset=\K\d+' |
    cmp - <(seq 0 $((end_offset - 1)))
done <end-offsets
echo "read $(awk '{ sum += $2 } END { print sum }' end-offsets) records from offset 0"
"$fencelog" ledger audit --dir cluster
kill "${followers[@]}"
"$fencelog" cluster down --dir cluster >&2
"$fencelog" cluster up --dir restored --restore-from "$location" --s3-path-style "${@:5}" >&2
"$fencelog" ledger audit --dir restored --timeout 1m
((status == 0))
