package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStatusNamesTheCommandThatRecoversTwoLostSites(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north alice")
	lost := s.cluster.Servers()[1:]
	for _, server := range lost {
		server.Kill()
	}
	var output string
	s.waitUntil("status names both servers", func() bool {
		output = s.runCommand(0, "status")
		return strings.Contains(output, "No answer from") && strings.Contains(output, "ringtalk recover --lost")
	})
	for _, server := range lost {
		assert.Regexp(t, "ringtalk recover --lost \\S*"+server.Name, output)
	}
	assert.Contains(t, s.runCommand(2, "recover --remove"), "--remove requires --lost")
	assert.Contains(t, s.runCommand(2, "recover --lost "+lost[0].Site), lost[1].Name+", which is not confirmed as lost")
	assert.Contains(t, s.runCommand(0, "recover --remove --lost "+lost[0].Site+","+lost[1].Name), "Removed, with their keys")
	assert.Contains(t, s.runCommand(0, "member list north"), "alice")
	assert.NotContains(t, s.runCommand(0, "status"), "unreachable")
}
