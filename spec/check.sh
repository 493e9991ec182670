#!/usr/bin/env bash
# Checks each model exhaustively with spin, also with each of its WITH_* macros. Then checks that each
# WITHOUT_* variant of it violates an assertion. Requires spin and a C compiler.
# Usage: spec/check.sh [MODEL.pml...]
set -euo pipefail

if [ $# -eq 0 ]; then
  set -- "$(dirname "$0")"/*.pml
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# run_verifier MODEL MACRO prints the output of an exhaustive search with MACRO defined.
run_verifier() (
  directory=$(mktemp -d -p "$work_directory")
  cp "$1" "$directory/model.pml" && cd "$directory" &&
    spin "-D$2" -a model.pml &&
    cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=2500 -o pan pan.c &&
    ./pan -n -E -w24 -m1000000
)

exit_with_failure() {
  printf '%s\nFAIL %s\n' "$2" "$1" >&2
  exit 1
}

# check_variant MODEL MACRO exits with 1 unless the search has the result that the name of MACRO implies.
check_variant() {
  local name output
  name="$(basename "$1") $2"
  output=$(run_verifier "$1" "$2") || exit_with_failure "$name: the verifier did not run" "$output"
  if [[ $2 == WITHOUT_* ]]; then
    if [[ $output != *"assertion violated"* || $output == *"invalid array index"* ]]; then
      exit_with_failure "$name: expected a violated assertion" "$output"
    fi
    echo "ok   $name: $(grep -m1 -o 'assertion violated.*' <<<"$output")"
  else
    if [[ $output != *"errors: 0"* || $output == *"Search not completed"* || $output == *"too small"* ]]; then
      exit_with_failure "$name: expected a complete search without errors" "$output"
    fi
    echo "ok   $name: no violation in $(awk '/states, stored/ {print $1}' <<<"$output") states"
  fi
}

export -f run_verifier exit_with_failure check_variant
export work_directory
# A search can use 2.5 GB, so only every fourth core runs one.
job_count=$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))
for model in "$@"; do
  for macro in COMPLETE $(grep -oE 'WITH(OUT)?_[A-Z][A-Z_]+' "$model" | sort -u); do
    printf '%s\0%s\0' "$model" "$macro"
  done
done | xargs -0 -n 2 -P "$job_count" bash -c 'check_variant "$@"' _
