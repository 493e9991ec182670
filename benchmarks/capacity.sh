#!/usr/bin/env bash
# Runs workloads/capacity.json, changed by a jq filter, with each server pinned to CORE_COUNT cores and
# the generator on the others. Prints the load after the first 10 s and what was missed.
# The exit status is that of ringtalk bench: 1 for a violation, 2 for an invalid run.
# Usage, in a directory with ./ringtalk of any release: benchmarks/capacity.sh CORE_COUNT [JQ_FILTER [LOOP_COUNT]]
set -euo pipefail

core_count=${1:?usage: benchmarks/capacity.sh CORE_COUNT [JQ_FILTER [LOOP_COUNT]]}
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
jq "${2:-.}" "$(dirname "$0")/../workloads/capacity.json" >"$directory/workload.json"

./ringtalk bench ${3:+--loops "$3"} --workload "$directory/workload.json" \
  --report "$directory/report.json" >"$directory/log" 2>&1 &
bench_id=$!
until grep -qs connecting "$directory/log"; do
  kill -0 "$bench_id" || { cat "$directory/log" >&2; exit 2; }
  sleep 0.2
done
first_core=0
for server_id in $(pgrep -P "$bench_id"); do
  taskset -apc "$first_core-$((first_core + core_count - 1))" "$server_id" >/dev/null
  first_core=$((first_core + core_count))
done
taskset -apc "$first_core-$(($(nproc) - 1))" "$bench_id" >/dev/null
exit_status=0
wait "$bench_id" || exit_status=$?
[[ -s $directory/report.json ]] || { cat "$directory/log" >&2; exit 2; }

grep -E '^(violations|requests|packets|generator|press to grant|ringtalk)' "$directory/log"
jq -r 'def average(figure): [.timeline[10:][] | figure] | (add // 0) / ([length, 1] | max);
  "missed \(.missed_burst_rate), of admitted bursts \(.admitted_missed_burst_rate)",
  "\(average(.server_cpu_s) * 100 | round / 100) server cores, \(average(.listener_frames) | round) listener-frames/s"
  ' "$directory/report.json"
exit "$exit_status"
