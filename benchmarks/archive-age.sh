#!/usr/bin/env bash
# Usage: archive-age.sh RATE SECONDS LOCATION [CLUSTER_UP_OPTION...]
# Runs the peak workload at RATE beside `backup create --follow --to LOCATION`, which must be empty. Prints how old the newest
# archived record got, what the follower cost, and the times of a verification and of the restore of one node.
# BENCH_OPTIONS and STORE_OPTIONS add options, such as --workload FILE and --s3-path-style. FENCELOG selects another installation's command.
set -euo pipefail
fencelog=${FENCELOG:-$(dirname "$(readlink -f "$0")")/../bin/fencelog}
rate=$1 seconds=$2 location=$3
read -ra bench_options <<<"${BENCH_OPTIONS:-}"
read -ra store_options <<<"${STORE_OPTIONS:-}"
cd "$(mktemp -d)"
trap 'jobs -pr | xargs -r kill || true; "$fencelog" cluster down --dir cluster >&2 || true; rm -rf "$PWD"' EXIT

"$fencelog" cluster up --dir cluster "${@:4}" >&2
"$fencelog" backup create --follow --json --dir cluster --to "$location" "${store_options[@]}" >backups.jsonl &
follower=$!
until [[ -s backups.jsonl ]]; do kill -0 "$follower" && sleep 0.2 || exit 1; done
"$fencelog" bench --dir cluster --rate "$rate" --duration "$seconds" "${bench_options[@]}" 2>&1 | while read -r line; do
  case $line in
    funded*) date +%s%3N >load-start ;;
    'per second'* | transfers* | reads* | checked* | error*) echo "$line" ;;
  esac
done
echo "follower: $(ps -o cputimes= -p "$follower") s of processor time, $(($(ps -o rss= -p "$follower") / 1024)) MiB resident"
kill "$follower"

# The newest archived record is oldest just before the next backup completes. The funding of the accounts is left out.
jq -rs --slurpfile start load-start '
  def millis: (sub("\\.[0-9]+"; "") | fromdate) * 1000 + ((capture("\\.(?<fraction>[0-9]+)").fraction // "0") | tonumber);
  def summary: sort | "median \(.[length / 2 | floor]) ms, maximum \(.[-1]) ms";
  [range(1; length) as $index | .[$index] + {previousMillis: (.[$index - 1].time | millis)} | select(.copiedRecordCount > 0 and .previousMillis > $start[0])]
  | "\(length) backups with \(map(.copiedRecordCount) | add) records and \(map(.copiedBytes) | add / 1e6 | floor) MB",
    "from the cut to the moved checkpoint: \(map(.ageMillis) | summary)",
    "age of the newest archived record: \(map((.time | millis) + .ageMillis - .previousMillis) | summary)"' backups.jsonl
"$fencelog" cluster down --dir cluster >&2
time "$fencelog" backup verify "$location" "${store_options[@]}"
time "$fencelog" restore --from "$location" "${store_options[@]}" --config cluster/cluster.yaml --node 1 --data "$PWD/restored"
