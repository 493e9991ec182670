package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

func TestTwoRestoresKeepTheCodeOfAChangedHandset(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	getName := func(label string) string {
		return directorytest.NameInRange(label, directorytest.GetGroupRange("north"))
	}
	restoreOlder, codes := backUpForRestore(s, "north", true), map[string]string{}
	for _, label := range []string{"expiry", "role", "replaced", "used", "revoked", "deleted", "recreated"} {
		codes[label] = s.IssueCode(getName(label), "dispatcher")
	}
	restoreLatest := backUpForRestore(s, "north", true)
	for _, label := range []string{"expiry", "recreated"} {
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: getName(label), ExpiresAt: new(s.WallClock().Add(time.Hour))}))
	}
	require.NoError(t, s.ChangeHandsets(
		directory.HandsetChange{Name: getName("role"), Role: "crew"},
		directory.HandsetChange{Name: getName("deleted"), Mode: directory.ModeDelete}))
	codes["replacement"] = s.IssueCode(getName("replaced"), "crew")
	_, err := s.RedeemCode(codes["used"], "first key")
	require.NoError(t, err)

	restoreOlder()
	restoreOlder()
	_, err = s.RedeemCode(codes["expiry"], "second key")
	require.Error(t, err, "the older backup lacks the handset")
	require.NoError(t, s.ChangeHandsets(
		directory.HandsetChange{Name: getName("revoked"), Mode: directory.ModeRevoke},
		directory.HandsetChange{Name: getName("recreated"), Mode: directory.ModeCreate}))
	restoreLatest()
	var accepted []string
	for _, label := range []string{"expiry", "role", "replaced", "replacement", "used", "revoked", "deleted", "recreated"} {
		if _, err := s.RedeemCode(codes[label], "second key"); err == nil {
			accepted = append(accepted, label)
		}
	}
	assert.Equal(t, []string{"expiry", "role", "replacement"}, accepted)
}
