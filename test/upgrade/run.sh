#!/usr/bin/env bash
# Upgrades six servers on loopback, one at a time and with two crashes, while the audit runs handsets of both releases in
# every group, and web/e2e/clients.upgrade.ts runs pages and a SIP gateway of the previous one. It needs the tools of .ci/run.
# Usage, from the repository root: [BASE_PORT=9400] test/upgrade/run.sh OLD_CHECKOUT NEW_DIRECTORY
# OLD_CHECKOUT has the previous release, 7d72c679. The exit status is 0 if every promise held and no data was lost.
set -euo pipefail
repository=$PWD old_checkout=$(realpath "$1")
mkdir "$2" && output_directory=$(realpath "$2") && cd "$output_directory"
base_port=${BASE_PORT:-9400}
old=$output_directory/ringtalk-old new=$output_directory/ringtalk-new

build_program() { # CHECKOUT SOURCE_CHECKOUT PACKAGE OUTPUT: compiles PACKAGE of SOURCE_CHECKOUT against CHECKOUT.
	mkdir "$4.source"
	cp -R "$1"/{go.mod,go.sum,client,internal} "$4.source"
	tar -C "$2" -c "$3" | tar -C "$4.source" -x
	go -C "$4.source" build -buildvcs=false -o "$output_directory/$4" "./$3"
}

control_server() { RINGTALK=$1 "$repository/test/audit/server.sh" "overlay/servers/s$2" "${@:3}"; }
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
restart_servers() { # FAULT_NAME PAUSE_SECONDS INDEX...: restarts one server after another with the new release.
	local start=$EPOCHREALTIME
	for index in "${@:3}"; do
		control_server "$new" "$index" stop start
		wait_until_ready "$index"
		sleep "$2"
	done
	echo "$start $EPOCHREALTIME planned $1" >>faults.txt
}
crash_server() { # INDEX: kills a server, and starts it with the new release.
	local start=$EPOCHREALTIME
	control_server "$new" "$1" kill
	sleep 4
	control_server "$new" "$1" start
	wait_until_ready "$1"
	echo "$start $EPOCHREALTIME failure crash_of_s$1" >>faults.txt
	sleep 4
}
wait_for_job() { # PID COMMAND...: waits until COMMAND succeeds, and fails if the job PID has ended.
	until "${@:2}"; do
		kill -0 "$1"
		sleep 0.2
	done
}
list_column() { cut -d' ' -f"$1" servers.txt | paste -sd,; }
get_code() { grep "^$1," roster-codes.csv | grep -oE '[A-Z0-9]{4}(-[A-Z0-9]{4}){4}' | head -1; }
check_example() { # TALKER: the old example, built with the new client, talks and another plays its 50 frames.
	timeout -s INT 7 ./talk listener.credentials "127.0.0.1:$base_port" example 2>listener.log &
	sleep 2
	timeout -s INT 4 ./talk "$1.credentials" "127.0.0.1:$base_port" example 2>talker.log || true
	wait $! || true
	echo "example with $1: $(grep -c 'play frame' listener.log) of 50 frames played"
	[[ $(grep -c 'play frame' listener.log) == 50 ]]
}

go -C "$old_checkout" build -o "$old" ./cmd/ringtalk
go -C "$repository" build -o "$new" ./cmd/ringtalk
go -C "$repository" build -o "$output_directory/audit-new" ./test/audit
build_program "$old_checkout" "$repository" test/audit audit-old
build_program "$repository" "$old_checkout" examples/talk talk

export RINGTALK_URL=https://127.0.0.1:$base_port RINGTALK_CREDENTIALS=overlay/operator.credentials
export RINGTALK_TLS_CA=overlay/tls-ca.pem STATE_DIRECTORY=$output_directory/state
mkdir state
for index in {0..5}; do
	address=127.0.0.1:$((base_port + index))
	echo "s$index site$((index % 3)) $address https://$address"
done >servers.txt
clients_pid=
trap 'kill -- $(jobs -p) ${clients_pid:+-$clients_pid} 2>/dev/null || true; stop_cluster' EXIT
start_cluster "$old"

# The operator uses the old command throughout.
./audit-new drive --peer-driver ./audit-old --binary "$old" --sites=site{0..2} --groups 25 --incident-size 104 \
	--servers "$(list_column 3)" --urls "$(list_column 4)" --duration 170s >record.jsonl 2>driver.log &
driver_pid=$!
wait_for_job "$driver_pid" grep -qs 'the load has started' driver.log
# Its own process group lets the trap end the phone and the gateway too.
UPGRADE_DIRECTORY=$output_directory UPGRADE_SERVERS=$(list_column 3) RINGTALK_BINARY=$new \
	setsid npm --prefix "$repository/web" run test:browser -- --mode upgrade >clients.log 2>&1 &
clients_pid=$!
printf '%s\n' name,role {talker,listener,spare},crew >roster.csv
"$old" roster import roster.csv >/dev/null
for name in talker listener; do "$old" enroll "$(get_code "$name")" "$name.credentials"; done
wait_for_job "$clients_pid" test -e clients-are-ready
"$old" backup old.backup
"$old" audit --limit 0 | tr -s " " >audit-before.txt
"$old" roster export >roster-before.csv

restart_servers upgrade 6 0 1 2
crash_server 0 # It is upgraded, and the pages came from it.
crash_server 3 # The new release opens data that the old one has not closed.
restart_servers upgrade 6 4 5
sleep 10
# The servers restart with new keys, on the data that the new release has written.
"$new" authority renew-server s{0..5}
restart_servers new_keys 1 {0..5}
touch upgrade-is-done
exit_status=0
wait "$clients_pid" || exit_status=1
cat clients.log
wait "$driver_pid"
# The driver lists the members of every group, and has not added those of the pages' group.
grep -v '"group":"clients"' record.jsonl | ./audit-new check faults.txt || exit_status=1

# The driver changes the handsets "removed" and "revoked", and the audit checks those changes.
compare_roster() { "$old" roster export | diff -I '^removed,' -I '^revoked,' roster-before.csv -; }
"$new" status
compare_roster
if "$old" audit --limit 0 | tr -s " " | grep -vxFf - audit-before.txt; then exit 1; fi
echo "roster and audit log are unchanged"
"$new" group create example talker listener spare
"$new" enroll "$(get_code spare)" spare.credentials
check_example spare
"$new" renew --credentials talker.credentials
check_example talker

stop_cluster
mv overlay overlay.lost
start_cluster "$new" --authority overlay.lost/authority.key
"$new" restore old.backup
compare_roster
echo "roster and memberships are restored"
"$new" group create example talker listener
check_example talker
exit "$exit_status"
