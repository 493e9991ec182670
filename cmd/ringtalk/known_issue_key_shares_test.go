package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/knownissue"
)

func TestRenewalWorksAfterAServerMissedARemoval(t *testing.T) {
	s := startOperatorShell(t)
	servers := s.cluster.Servers()
	survivor, absent, removed := servers[0], servers[1], servers[2]
	s.enrollHandset("alice", "")
	const renewal = "renew --credentials alice.pem"
	s.runCommand(0, renewal)
	require.NoError(t, removed.Drain(t.Context()))
	require.NoError(t, absent.Stop(t.Context()))
	s.runCommand(0, "remove-server "+removed.Name)
	s.waitUntil("the survivor has a share of the next epoch", func() bool {
		share, err := identity.LoadShare(filepath.Join(filepath.Dir(survivor.ConfigPath), "authority.key"))
		return err == nil && share.Epoch > 0
	})
	survivor.Kill()
	require.NoError(t, survivor.Start())
	require.NoError(t, absent.Start())
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	output, err := s.newCommand(renewal).CombinedOutput()
	knownissue.ExpectFailure(t, "operator-6", func(t knownissue.T) { assert.NoError(t, err, "%s", output) })
}
