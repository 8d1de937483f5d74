# shellcheck shell=bash disable=SC2034,SC2154
# Sourced by a peer's run.sh, which starts the servers and the client, sets $server_pids and $client_pid, and defines
# get_fault_pid.
rate=${1:?usage: run.sh RATE [none|kill|pause]}
fault=${2:-none}
[[ $fault =~ ^(none|kill|pause)$ ]] || { echo "fault=$fault: expected none, kill or pause" >&2; exit 2; }
module_directory=$(dirname "$(readlink -f "$0")")
classpath="$module_directory/target/classes:$module_directory/target/dependency/*"
data_directory=$(mktemp -d)
temporary_directories=("$data_directory")
client_log=$data_directory/client.log
touch "$client_log"
server_pids=()

release_resources() {
  local exit_status=$?
  { kill -KILL $(jobs -p); wait; } 2>/dev/null || true
  ((exit_status == 0)) || tail -n 20 "$data_directory"/*.log >&2 || true
  [[ -z ${LOG_DIRECTORY:-} ]] || cp "$data_directory"/*.log "$LOG_DIRECTORY" || true
  rm -rf "${temporary_directories[@]}"
}
trap release_resources EXIT
trap 'exit 130' INT TERM

# Sets total_cpu_ticks. A killed server keeps its last sample.
sample_cpu_ticks() {
  local index
  for index in "${!server_pids[@]}"; do
    cpu_ticks[index]=$(awk '{print $14 + $15}' "/proc/${server_pids[index]}/stat" 2>/dev/null ||
      echo "${cpu_ticks[index]:-0}")
  done
  total_cpu_ticks=$(($(IFS=+; echo "${cpu_ticks[*]}")))
}

get_total_rss_mib() {
  ps -o rss= -p "${server_pids[*]}" | awk '{total += $1} END {print int(total / 1024)}'
}

# Sets warmup_seconds, duration_seconds and start_details, the rest of the client's LOAD_START line.
await_load_start() {
  until start_line=$(grep '^LOAD_START' "$client_log"); do
    kill -0 "$client_pid"
    sleep 0.05
  done
  read -r _ warmup_seconds duration_seconds start_details <<<"$start_line"
}

# Injects the fault after the warm-up, and prints the servers' resource use and the client's result.
measure_load() {
  sleep "$warmup_seconds"
  sleep "$duration_seconds" &
  window_timer_pid=$!
  sample_cpu_ticks
  start_cpu_ticks=$total_cpu_ticks

  if [[ $fault != none ]]; then
    sleep 5
    fault_pid=$(get_fault_pid)
    sample_cpu_ticks
    if [[ $fault == kill ]]; then
      kill -KILL "$fault_pid"
      wait "$fault_pid" 2>/dev/null || true
    else
      kill -STOP "$fault_pid"
      sleep 10
      kill -CONT "$fault_pid"
    fi
  fi

  wait "$window_timer_pid"
  sample_cpu_ticks
  echo "fault=$fault windowSeconds=$duration_seconds" \
    "serverCpuSeconds=$(((total_cpu_ticks - start_cpu_ticks) / $(getconf CLK_TCK)))" \
    "serverRssMiB=$(get_total_rss_mib)"
  wait "$client_pid"
  grep '^{' "$client_log"
}
