package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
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
