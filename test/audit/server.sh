#!/bin/sh
# Starts a server for the audit, and injects the faults that need only a shell on its host.
# Usage: [RINGTALK=BINARY] server.sh SERVER_DIRECTORY ACTION...
set -eu
directory=$1
shift

send_signal() { kill "-$1" "$(cat "$directory/pid")"; }

wait_for_exit() {
	while ps -o state= -p "$(cat "$directory/pid")" | grep -qv Z; do sleep 0.05; done
}

for action; do
	case $action in
	start)
		mkdir -p "$directory/runtime"
		RUNTIME_DIRECTORY=$directory/runtime "${RINGTALK:-ringtalk}" server --config "$directory/server.yaml" >>"$directory/server.log" 2>&1 &
		echo $! >"$directory/pid"
		;;
	stop) send_signal TERM && wait_for_exit ;;
	kill) send_signal KILL && wait_for_exit ;;
	pause) send_signal STOP ;;
	resume) send_signal CONT ;;
	# The remaining actions need a server that is stopped or paused.
	clear-runtime) rm -rf "$directory/runtime" ;; # As a reboot does.
	erase-disk) rm -rf "$directory/data" ;;
	copy-disk) rm -rf "$directory/data.old" && cp -R "$directory/data" "$directory/data.old" ;;
	restore-disk) rm -rf "$directory/data" && cp -R "$directory/data.old" "$directory/data" ;;
	*) echo "unknown action: $action" >&2 && exit 2 ;;
	esac
done
