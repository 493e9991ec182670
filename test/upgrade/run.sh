#!/usr/bin/env bash
# Upgrades six servers on loopback, one at a time, during calls between handsets of both versions.
# Usage, from the repository root: [RELAYS=1] [BASE_PORT=9400] test/upgrade/run.sh OLD_CHECKOUT NEW_DIRECTORY
# OLD_CHECKOUT has the previous release, e83e423. The exit status is 0 if nothing was lost; the table also counts late audio.
set -euo pipefail
repository=$PWD
mkdir "$2" && output_directory=$(realpath "$2") && cd "$output_directory"
base_port=${BASE_PORT:-9400}
old=$output_directory/ringtalk-old new=$output_directory/ringtalk-new

build_program() { # CHECKOUT SOURCE_DIRECTORY OUTPUT: compiles the sources against the checkout's packages.
	local source replacements=
	for source in "$2"/*.go; do replacements+="\"$1/overlay_program/${source##*/}\":\"$source\","; done
	echo "{\"Replace\":{${replacements%,}}}" >overlay.json
	go -C "$1" build -overlay "$output_directory/overlay.json" -o "$output_directory/$3" ./overlay_program
}
control_server() { RINGTALK=$1 "$repository/test/audit/server.sh" "overlay/servers/s$2" "$3"; }
wait_until_ready() {
	curl --fail --silent --retry 60 --retry-delay 1 --retry-all-errors --cacert overlay/tls-ca.pem -o /dev/null \
		"https://127.0.0.1:$((base_port + $1))/readyz"
}
start_cluster() { # BINARY INIT_OPTION...
	"$1" init --servers servers.txt --ranges 24 --fault-injection 10ms "${@:2}" >/dev/null
	for index in {0..5}; do control_server "$1" "$index" start; done
	for index in {0..5}; do wait_until_ready "$index"; done
}
stop_cluster() { for index in {0..5}; do control_server "$new" "$index" kill || true; done; }
start_phase() { echo "{\"Type\":\"phase\",\"Detail\":\"$1\",\"Microseconds\":$(date +%s%6N)}" >>phases.jsonl; }
list_members() { for group in small medium large; do "$1" member list "$group"; done; "$1" roster export; }
get_code() { grep "^$1," roster-codes.csv | grep -oE '[A-Z0-9]{4}(-[A-Z0-9]{4}){4}' | head -1; }
check_example() { # CREDENTIALS_FILE: the old example, built with the new client, talks and another plays its 50 frames.
	timeout -s INT 7 ./talk credentials/small-old-3 "127.0.0.1:$base_port" small 2>listener.log &
	sleep 2
	timeout -s INT 4 ./talk "$1" "127.0.0.1:$base_port" small 2>talker.log || true
	wait $! || true
	echo "example with $1: $(grep -c 'play frame' listener.log) of 50 frames played"
	[[ $(grep -c 'play frame' listener.log) == 50 ]]
}
fetch_bursts() { # Each handset starts from another server.
	local name port=$base_port
	for name in {small,medium,large}-{old,new}-3; do
		"./handsets-$(cut -d- -f2 <<<"$name")" fetch "127.0.0.1:$((port++))" "credentials/$name" old.jsonl new.jsonl
	done
}

go -C "$1" build -o "$old" ./cmd/ringtalk
go -C "$repository" build -o "$new" ./cmd/ringtalk
build_program "$1" "$repository/test/upgrade" handsets-old
build_program "$repository" "$repository/test/upgrade" handsets-new
build_program "$repository" "$1/examples/talk" talk

export RINGTALK_URL=https://127.0.0.1:$base_port RINGTALK_CREDENTIALS=overlay/operator.credentials
export RINGTALK_TLS_CA=overlay/tls-ca.pem STATE_DIRECTORY=$output_directory/state
for index in {0..5}; do echo "s$index site$((index % 3)) 127.0.0.1:$((base_port + index)) https://127.0.0.1:$((base_port + index))"; done >servers.txt
handset_pids=()
trap 'kill "${handset_pids[@]}" 2>/dev/null || true; stop_cluster' EXIT
start_cluster "$old"
names=(small-{old,new}-{0..3} medium-{old,new}-{0..9} large-{old,new}-{0..59})
{
	echo name,role,groups
	for name in "${names[@]}" small-spare; do echo "$name,crew,${name%%-*}"; done
	printf '%s,dispatcher,\n' console-{old,new}-0
} >roster.csv
names+=(console-{old,new}-0)
"$old" roster import roster.csv
# A group uses relays from 1,000 members; these need not exist as handsets.
if [[ -n ${RELAYS:-} ]]; then "$old" member add large absent-{1..900} >/dev/null; fi
mkdir credentials state
for name in "${names[@]}"; do "$old" enroll "$(get_code "$name")" "credentials/$name" >/dev/null; done
"$old" backup old.backup
list_members "$old" >members-before.txt

for version in old new; do
	"./handsets-$version" handsets "$(awk 'NR <= 3 { print $3 }' servers.txt | paste -sd,)" credentials/*-"$version"-* \
		>"$version.jsonl" 2>"$version.log" &
	handset_pids+=($!)
done
sleep 5
start_phase old && sleep 20
"$old" audit --limit 0 | tr -s " " >audit-before.txt
start_phase mixed
for index in {0..5}; do
	date "+%s.%3N restarting s$index"
	control_server "$old" "$index" stop
	control_server "$new" "$index" start
	wait_until_ready "$index"
	sleep 6
done
start_phase new && sleep 20
start_phase ""
kill -USR1 "${handset_pids[@]}" && sleep 15
kill "${handset_pids[@]}" && wait "${handset_pids[@]}"
./handsets-new report phases.jsonl old.jsonl new.jsonl
fetch_bursts

"$new" status
list_members "$old" | diff members-before.txt -
if "$old" audit --limit 0 | tr -s " " | grep -vxFf - audit-before.txt; then exit 1; fi
echo "members, roster and audit log are unchanged"
"$new" enroll "$(get_code small-spare)" spare.credentials
check_example spare.credentials

# Renew the servers' keys, and restart them on the data that the new release has written.
"$new" authority renew-server s{0..5}
for index in {0..5}; do
	control_server "$new" "$index" stop
	control_server "$new" "$index" start
	wait_until_ready "$index"
done
fetch_bursts
"$new" renew --credentials credentials/small-old-1
check_example credentials/small-old-1

stop_cluster
mv overlay overlay.lost
start_cluster "$new" --authority overlay.lost/authority.key
"$new" restore old.backup
list_members "$old" | diff members-before.txt -
echo "members and roster are restored"
check_example credentials/small-old-2
