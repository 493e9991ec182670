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

func TestListedBurstIsQueriedAlsoInTheRangeOfALaterMembership(t *testing.T) {
	f := newFixture(t, Config{})
	f.group.assignmentToken = 2
	earlier, later := f.group.addTokenRange(0, 2), f.group.addTokenRange(1, 2)
	earlier.handleReply(&wire.ListReply{Bursts: []*wire.BurstInfo{{Token: 2, HasEnded: true}}})
	require.True(t, later.buildQuery().IncludesEarlierMemberships)
}
