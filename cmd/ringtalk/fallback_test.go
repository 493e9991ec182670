package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestFallbackCommands(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Start(t, localcluster.Config{OmitsFallbackGroups: true}))
	lost := s.cluster.Servers()[2]
	group := "_fallback@" + lost.Name
	assert.Equal(t, 3, strings.Count(s.runCommand(0, "fallback list"), "none"))
	assert.Contains(t, s.runCommand(2, "fallback add nowhere"), "has no active server")
	assert.Contains(t, s.runCommand(2, "fallback recover "+lost.Site), "no fallback group")
	assert.Contains(t, s.runCommand(2, "group create "+group), "reserved")
	for range 2 {
		assert.Contains(t, s.runCommand(0, "fallback add"), group)
	}
	s.waitUntil("all are ready", func() bool { return strings.Count(s.runCommand(0, "fallback list"), "ready") == 3 })
	for _, command := range []string{"group delete ", "incident close "} {
		assert.Regexp(t, "reserved|not an incident", s.runCommand(2, command+group))
	}
	assert.Contains(t, s.runCommand(0, "group show "+group), lost.Name)
	s.runCommand(0, "handset add ann")
	s.runCommand(0, "handset add bob")

	lost.Kill()
	assert.Contains(t, s.runCommand(0, "handset revoke ann"), "can still use "+group)
	assert.Contains(t, s.runCommand(0, "handset delete bob --json"), "unconfirmed_fallback_groups")
	assert.Contains(t, s.runCommand(0, "backup overlay.backup"), group)
	assert.Contains(t, s.runCommand(0, "status"), group)
	require.Contains(t, s.runCommand(2, "fallback recover "+lost.Site), "no fallback group that its servers share")
}

func TestRecoveryOfASitesFallbackGroupNeedsALostMajorityAndEveryServer(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Start(t, localcluster.Config{ServerCount: 4}))
	lost := s.cluster.Servers()[3]
	s.waitUntil("all are ready", func() bool { return strings.Count(s.runCommand(0, "fallback list"), "ready") == 3 })
	assert.Contains(t, s.runCommand(2, "fallback recover "+lost.Site), "needs no recovery")
	lost.Kill()
	require.Contains(t, s.runCommand(2, "fallback recover "+lost.Site), lost.Name+" did not answer")
}
