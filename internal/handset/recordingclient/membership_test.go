package recordingclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

// The handset's latest membership changes when an incident's name is opened again.
func TestBurstOfThePresentMembershipIsQueriedAlsoDuringLaterOnes(t *testing.T) {
	for name, confirmMembership := range map[string]func(*fixture){
		"listed": func(f *fixture) { f.deliverInfo(&wire.BurstInfo{Token: 1, HasEnded: true}) },
		"played": func(f *fixture) { f.ObservePlayout(f.group.id, 1) },
	} {
		f := newFixture(t, Config{})
		f.group.assignmentToken = 1
		open := f.group.addTokenRange(0, 1)
		require.False(t, open.buildQuery().IncludesEarlierMemberships, name)
		confirmMembership(f)
		require.True(t, open.buildQuery().IncludesEarlierMemberships, name)
	}
}
