package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/recording/query"
)

func TestPrivateCallIsOpenOnlyToItsMembersAndOperators(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,role,groups,dispatcher\nalice,crew,north,dana\ndana,dispatcher,north,\neve,dispatcher,north,\n")
	s.runCommand(0, "roster import crews.csv")
	assert.Contains(t, s.runCommand(0, "handset show alice"), "dispatcher dana")
	assert.Contains(t, s.runCommand(0, "roster export"), ",dana\n")
	for _, name := range []string{"dana", "eve"} {
		s.runCommand(0, "enroll "+enrollmentCodePattern.FindString(s.runCommand(0, "handset code "+name))+" "+name+".pem")
	}
	assert.Contains(t, s.runCommand(0, "call-policy --credentials eve.pem"), "dispatchers")
	assert.Contains(t, s.runCommand(2, "call-policy everyone"), "expected off, dispatchers")
	assert.Contains(t, s.runCommand(2, "call-policy anyone --credentials eve.pem"), "operator")
	s.runCommand(0, "call-policy shared_group")
	assert.Contains(t, s.runCommand(0, "audit"), "private calls shared_group")
	s.storeBursts("north")
	s.runCommand(0, "backup directory.backup")

	const group = "_call-alice~dana"
	caller := s.connectHandset("alice", func(client.Event) {})
	s.waitUntil("the call", func() bool {
		call, _ := caller.StartCall(t.Context(), "")
		return call.Group == group
	})
	s.storeBursts(group, group)
	assert.NotContains(t, s.runCommand(0, "group list"), group)
	assert.Contains(t, s.runCommand(2, "member add "+group+" eve"), "reserved for a private call")
	s.runCommand(0, "restore --overwrite directory.backup")
	for _, flag := range []string{"", " --credentials dana.pem"} {
		assert.Contains(t, s.runCommand(0, "recording list"+flag), group)
		assert.Contains(t, s.runCommand(0, "recording heard "+group+" 1"+flag), "dana")
	}
	list := s.runCommand(0, "recording list --limit 1 --credentials eve.pem")
	require.Contains(t, list, "north")
	require.NotContains(t, list, group)
	for _, command := range []string{"list --group " + group, "heard " + group + " 1", "heard " + group + " 1 dana", "export out --group " + group} {
		assert.Contains(t, s.runCommand(2, "recording "+command+" --credentials eve.pem"), "is a private call")
	}
	// Without a majority, the status would have the call's tree.
	assert.Contains(t, s.runCommand(2, "group show "+group+" --credentials eve.pem"), "is a private call")
}

func TestNewHolderOfANameHasNoAccessToTheCallsOfTheDeletedOne(t *testing.T) {
	const group = "_call-alice~dana"
	s := startOperatorShell(t)
	var asDana string
	enrollDana := func(command string) {
		code := enrollmentCodePattern.FindString(s.runCommand(0, command))
		s.runCommand(0, "enroll "+code+" "+code+".pem")
		asDana = " --credentials " + code + ".pem"
		// A server refuses the certificate of a revoked name until its revocation list has the new enrollment.
		s.waitUntil("the server has the enrollment", func() bool { return s.newCommand("group list"+asDana).Run() == nil })
	}
	caller := s.connectHandset("alice", func(client.Event) {})
	storeCall := func() {
		s.waitUntil("the call", func() bool {
			call, _ := caller.StartCall(t.Context(), "dana")
			return call.Group == group
		})
		s.storeBursts(group)
	}
	enrollDana("handset add dana --role dispatcher")
	storeCall()
	enrollDana("handset code dana")
	assert.Contains(t, s.runCommand(0, "recording list"+asDana), group, "a new device keeps the handset's calls")

	s.runCommand(0, "handset delete dana")
	s.storeBursts(group)                // The call is still open.
	time.Sleep(1100 * time.Millisecond) // A certificate's date has whole seconds.
	enrollDana("handset add dana --role dispatcher")
	assert.NotContains(t, s.runCommand(0, "recording list"+asDana), group)
	storeCall()
	assert.Len(t, runForJSON[query.Page](s, "recording list --group "+group).Recordings, 3)
	visible := runForJSON[query.Page](s, "recording list --group "+group+asDana).Recordings
	require.Len(t, visible, 1)
	assert.Equal(t, uint64(3), visible[0].Token)
	s.runCommand(0, "recording heard "+group+" 3"+asDana)
	for _, command := range []string{"heard " + group + " 1", "heard " + group + " 1 alice", "get " + group + " 1", "get " + group + " 2"} {
		assert.Contains(t, s.runCommand(2, "recording "+command+asDana), "earlier handset")
	}
}
