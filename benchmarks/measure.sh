#!/usr/bin/env bash
# Runs one workload variant with ./ringtalk and prints its compact report as one line of JSON.
# A run that is invalid or violates a promise keeps its full report and history.
# The variant steady.lte reads its link traces from the absolute path TRACE_DIRECTORY.
# Usage, from the repository root: benchmarks/measure.sh VARIANT [SEED]
set -euo pipefail

variant=${1:?usage: benchmarks/measure.sh VARIANT [SEED]}
directory=$(mktemp -d)
exit_status=0
trap 'if ((exit_status == 0)); then rm -r "$directory"; else echo "report and history: $directory" >&2; fi' EXIT

jq --arg name "$variant" -f benchmarks/variants.jq "workloads/${variant%%.*}.json" >"$directory/workload.json"
./ringtalk bench --workload "$directory/workload.json" --seed "${2:-1}" \
  --report "$directory/report.json" --history "$directory/history.jsonl" >&2 || exit_status=$?
jq -c --arg commit "$(git rev-parse --short HEAD)" --argjson core_count "$(nproc)" \
  -f benchmarks/compact.jq "$directory/report.json"
exit "$exit_status"
