#!/usr/bin/env bash
# Measures what recording costs. It runs one workload twice at the same time, each on half of the cores: with this
# tree, and with a copy whose recording hooks do nothing. Both runs therefore see the same noise of the host.
# Usage, from the repository root: benchmarks/recording_cost.sh WORKLOAD [JQ_FILTER [HALF_WITH_RECORDING: 0 or 1]]
set -euo pipefail

workload=${1:?usage: benchmarks/recording_cost.sh WORKLOAD [JQ_FILTER [0|1]]}
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
jq "${2:-.}" "$workload" >"$directory/workload.json"

mkdir "$directory/source"
cp -r go.mod go.sum client cmd internal "$directory/source"
tar -c --exclude node_modules web | tar -x -C "$directory/source"
hooks='HandleTalk|handleHoldEvent|CompleteReply|HandleParentReply|addBurstTerms|Join|SetProfileGroups|StartHold'
hooks+='|AddFrame|ObserveBatch|ObservePlayout|ObserveSubscribeReply|ObserveTalkAck|SendReceipts'
sed -Ei "s/^func \(\w+ \*\w+\) ($hooks)\(.*\) \{$/& return/" "$directory"/source/internal/floor/controller/ticket.go \
  "$directory"/source/internal/{recording/ingest,handset/recordingclient}/*.go
go build -trimpath -buildvcs=false -o "$directory/with" ./cmd/ringtalk
go build -C "$directory/source" -trimpath -buildvcs=false -o "$directory/without" ./cmd/ringtalk

run_workload() {
  local variant=$1 first_core=$(($2 * $(nproc) / 2))
  taskset -c "$first_core-$((first_core + $(nproc) / 2 - 1))" "./$variant" bench --workload workload.json \
    --report "$variant.json" >"$variant.log" 2>&1 || tail -n 1 "$variant.log"
}
cd "$directory"
run_workload with "${3:-0}" &
run_workload without $((1 - ${3:-0})) &
wait
grep -E '^(missed bursts|server CPU|packets|generator)' with.log without.log
jq -rs 'map(.server_cpu_ns_per_listener_frame) | "server CPU ratio \(.[0] / .[1])"' with.json without.json
