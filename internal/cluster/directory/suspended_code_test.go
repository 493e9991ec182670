package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestTwoRestoresKeepTheCodeOfAChangedHandset(t *testing.T) {
	s := startSimulation(t, 1, 0)
	getName := func(label string) string { return nameInRange(label, getGroupRange("north")) }
	restoreOlder, codes := s.backUpForRestore("north", true), map[string]string{}
	for _, label := range []string{"expiry", "role", "replaced", "used", "revoked", "deleted", "recreated"} {
		codes[label] = s.issueCode(getName(label), "dispatcher")
	}
	restoreLatest := s.backUpForRestore("north", true)
	for _, label := range []string{"expiry", "recreated"} {
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: getName(label), ExpiresAt: new(s.WallClock().Add(time.Hour))}))
	}
	require.NoError(t, s.changeHandsets(
		directory.HandsetChange{Name: getName("role"), Role: "crew"},
		directory.HandsetChange{Name: getName("deleted"), Mode: directory.ModeDelete}))
	codes["replacement"] = s.issueCode(getName("replaced"), "crew")
	_, err := s.redeemCode(codes["used"], "first key")
	require.NoError(t, err)

	restoreOlder()
	restoreOlder()
	_, err = s.redeemCode(codes["expiry"], "second key")
	require.Error(t, err, "the older backup lacks the handset")
	require.NoError(t, s.changeHandsets(
		directory.HandsetChange{Name: getName("revoked"), Mode: directory.ModeRevoke},
		directory.HandsetChange{Name: getName("recreated"), Mode: directory.ModeCreate}))
	restoreLatest()
	var accepted []string
	for _, label := range []string{"expiry", "role", "replaced", "replacement", "used", "revoked", "deleted", "recreated"} {
		if _, err := s.redeemCode(codes[label], "second key"); err == nil {
			accepted = append(accepted, label)
		}
	}
	assert.Equal(t, []string{"expiry", "role", "replacement"}, accepted)
}
