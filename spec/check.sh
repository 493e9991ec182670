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
run_verifier() {
  cp "$1" "$work_directory/model.pml"
  (
    cd "$work_directory"
    spin "-D$2" -a model.pml &&
      cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=2500 -o pan pan.c &&
      ./pan -n -E -w24 -m1000000
  )
}

exit_with_failure() {
  printf '%s\nFAIL %s\n' "$2" "$1" >&2
  exit 1
}

for model in "$@"; do
  name=$(basename "$model")
  for macro in COMPLETE $(grep -oE 'WITH_[A-Z][A-Z_]+' "$model" | sort -u); do
    output=$(run_verifier "$model" "$macro") || exit_with_failure "$name $macro: the verifier did not run" "$output"
    if [[ $output != *"errors: 0"* || $output == *"Search not completed"* || $output == *"too small"* ]]; then
      exit_with_failure "$name $macro: expected a complete search without errors" "$output"
    fi
    echo "ok   $name $macro: no violation in $(awk '/states, stored/ {print $1}' <<<"$output") states"
  done

  for macro in $(grep -oE 'WITHOUT_[A-Z_]+' "$model" | sort -u); do
    output=$(run_verifier "$model" "$macro") || exit_with_failure "$name $macro: the verifier did not run" "$output"
    if [[ $output != *"assertion violated"* || $output == *"invalid array index"* ]]; then
      exit_with_failure "$name $macro: expected a violated assertion" "$output"
    fi
    echo "ok   $name $macro: $(grep -m1 -o 'assertion violated.*' <<<"$output")"
  done
done
