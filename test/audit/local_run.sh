#!/bin/bash
# Audits seven local servers through each kind of fault, in a network namespace of its own. Needs nft and ip.
# Usage: RINGTALK=BINARY AUDIT=BINARY local_run.sh NEW_OUTPUT_DIRECTORY [DRIVE_FLAG...]
set -eu
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
server_script=$(realpath "$(dirname "$0")/server.sh")
mkdir "$1"
cd "$1"
shift
ip link set lo up
nft 'add table inet audit; add chain inet audit input { type filter hook input priority 0; }'

# control_servers "NAME..." ACTION...
control_servers() { for name in $1; do "$server_script" "overlay/servers/$name" "${@:2}"; done; }

# interrupt_servers "NAME..." SECONDS LAST_ACTION FIRST_ACTION...
interrupt_servers() { control_servers "$1" "${@:4}" && sleep "$2" && control_servers "$1" "$3"; }

# drop_packets SECONDS NFT_MATCH...
drop_packets() {
	for match in "${@:2}"; do nft "add rule inet audit input $match drop"; done
	sleep "$1" && nft flush chain inet audit input
}

# inject_fault DELAY_SECONDS SEVERITY NAME COMMAND...
inject_fault() {
	sleep "$1"
	local start=$EPOCHREALTIME
	"${@:4}" >>commands.log
	echo "$start $EPOCHREALTIME $2 $3" >>faults.txt
}

"$RINGTALK" init --ranges 32 a1,a,127.0.0.1:7401 a2,a,127.0.0.1:7402 b1,b,127.0.0.1:7403 b2,b,127.0.0.1:7404 \
	c1,c,127.0.0.1:7405 c2,c,127.0.0.1:7406 >commands.log
"$RINGTALK" enroll-server a3,a,127.0.0.1:7407 >>commands.log
export RINGTALK_URL=http://127.0.0.1:7403 RINGTALK_CREDENTIALS=overlay/operator.credentials
trap 'kill -KILL $(jobs -p) $(cat overlay/servers/*/pid) 2>/dev/null || true' EXIT
control_servers "a1 a2 b1 b2 c1 c2" start
"$AUDIT" drive --binary "$RINGTALK" --urls=http://127.0.0.1:740{1..7} --servers=127.0.0.1:740{2,4,6} --sites a,b,c \
	--groups 25 --incident-size 104 --duration 210s "$@" >record.jsonl 2>driver.log &
until grep -q 'the load has started' driver.log; do kill -0 $! && sleep 0.2; done

inject_fault 30 failure crash interrupt_servers b1 5 start kill
inject_fault 7 failure pause interrupt_servers a2 5 resume pause
inject_fault 7 failure isolated_site drop_packets 8 \
	'udp sport {7405, 7406} udp dport 7401-7404' 'udp dport {7405, 7406} udp sport 7401-7404'
inject_fault 8 failure erased_site interrupt_servers "b1 b2" 2 start kill erase-disk
inject_fault 20 planned join control_servers a3 start
inject_fault 8 planned drain timeout 30 "$RINGTALK" drain a1
inject_fault 0 planned restart_after_drain interrupt_servers a1 1 start stop
# Handsets have ephemeral ports, so a quarter of them loses coverage.
inject_fault 8 quorum_loss dead_zone drop_packets 8 'udp sport 32768-39999' 'udp dport 32768-39999'
inject_fault 15 quorum_loss power_loss interrupt_servers "a1 a2 a3 b1 b2 c1 c2" 3 start kill clear-runtime
sleep 35
echo "$EPOCHREALTIME $((EPOCHSECONDS + 3600)) failure lost_site" >>faults.txt
control_servers "c1 c2" kill && rm overlay/servers/c?/pid
wait $!
"$AUDIT" check faults.txt <record.jsonl
