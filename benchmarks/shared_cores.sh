#!/usr/bin/env bash
# Runs `ringtalk bench` with all servers on one set of cores and the generator on another. It works with the binary of
# any release, and needs Linux.
#
#   benchmarks/shared_cores.sh BINARY SERVER_CORES GENERATOR_CORES [BENCH_FLAG...]
#   benchmarks/shared_cores.sh ./ringtalk 0-3 4-31 --workload workloads/target_small.json --report report.json
set -euo pipefail
binary=$(realpath "$1") server_cores=$2 generator_cores=$3
shift 3
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# bench starts its servers from its own path. It runs from an open copy, whose path then names a wrapper.
cp "$binary" "$directory/ringtalk"
exec 3<"$directory/ringtalk"
rm "$directory/ringtalk"
printf '#!/usr/bin/env bash\nexec taskset -c %q %q "$@"\n' "$server_cores" "$binary" >"$directory/ringtalk"
chmod +x "$directory/ringtalk"
taskset -c "$generator_cores" /proc/self/fd/3 bench "$@"
