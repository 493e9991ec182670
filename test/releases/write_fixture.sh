#!/usr/bin/env bash
# Runs a release, and saves what its servers and handsets stored as testdata/COMMIT.tar.gz. It uses ports 7401 to 7403.
# Usage: test/releases/write_fixture.sh COMMIT
set -euo pipefail
commit=$1 script_directory=$(realpath "$(dirname "$0")") work_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$work_directory"' EXIT
mkdir "$work_directory"/{source,fixture}
git -C "$script_directory/../.." archive "$commit" | tar -x -C "$work_directory/source"

cd "$work_directory/source"
# The only change to the release: its certificates outlast the fixture.
sed -i 's/^const DefaultLifetime = 365 /const DefaultLifetime = 36500 /' "$(grep -rl '^const DefaultLifetime' internal)"
cp -R "$script_directory/crew" .
has_stores=$(grep -q 'func (h \*Handset) RaiseAlarm' client/*.go && echo true || echo false)
$has_stores || printf 'package main\nfunc raiseAlarm(any) {}\n' >crew/alarm.go
has_dispatch=$(grep -q 'func (h \*Handset) PressOrder' client/*.go && echo true || echo false)
$has_dispatch || printf 'package main\nfunc recordDispatch(_, _, _ any) {}\nfunc recordVoiceMessage(any) {}\n' >crew/dispatch.go
go build -o ../bin/ ./cmd/ringtalk ./crew
export PATH=$work_directory/bin:$PATH

cd ../fixture
export RINGTALK_URL=http://127.0.0.1:7401 RINGTALK_CREDENTIALS=overlay/operator.credentials STATE_DIRECTORY=$PWD/handsets
mkdir handsets
for index in 1 2 3; do echo "server-$index site-$index 127.0.0.1:740$index http://127.0.0.1:740$index"; done >../servers.txt
ringtalk init --ranges 4 --servers ../servers.txt >/dev/null
server_pids=()
for config in overlay/servers/*/server.yaml; do
	! $has_stores || printf 'audit_retention: 876000h\nrecording_retention: 36500d\n' >>"$config"
	ringtalk server --config "$config" 2>>../servers.log &
	server_pids+=($!)
done
curl --fail --silent --retry 60 --retry-delay 1 --retry-all-errors "http://127.0.0.1:740[1-3]/readyz" >/dev/null

add_handset() { ringtalk handset add "$@" | grep -oE '[A-Z0-9]{4}(-[A-Z0-9]{4}){2,}' | head -1; }
for name in alice bob carol lost; do ringtalk enroll "$(add_handset "$name" --tag ohio)" "$name.credentials"; done
ringtalk enroll "$(add_handset dana --role dispatcher)" dana.credentials
add_handset Núñez >/dev/null
add_handset deleted >/dev/null
ringtalk group create north alice bob dana lost deleted --max-burst 45s --queue-limit 7
ringtalk member add north carol --receive-only
ringtalk group create south alice bob Núñez
ringtalk member add south carol --max-priority 1
ringtalk member remove south bob
ringtalk group create closed alice
ringtalk group delete closed
ringtalk handset revoke lost
ringtalk handset delete deleted
ringtalk incident open storm --group south --wait 1s || true # Its members are offline.
if $has_dispatch; then
	ringtalk group create all-call bob --broadcast
	ringtalk handset profile bob --home north --emergency north --dispatcher dana --lock
fi
ringtalk roster export >roster.csv
ringtalk backup overlay.backup
crew 127.0.0.1:7401 "${server_pids[@]}" >tokens.txt
wait
tar --sort=name --owner=0 --group=0 -c . | gzip -9 -n >"$script_directory/testdata/$commit.tar.gz"
