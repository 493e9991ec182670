package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
)

func TestFallbackCoversOnlyTheGroupsThatWereAskedAbout(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 6, SiteCount: 2, RangeCount: 16, HasFallbackGroups: true})
	f.CutOffSite(0)
	f.RunFor(2 * fallbackTimeout)
	availableCount := 0
	for _, member := range f.members {
		isAvailable := slices.Contains(member.Core.Fallback().AvailableGroups, f.group.Name)
		require.NotEqual(t, isAvailable, slices.Contains(member.Core.ListUnavailableGroups(), f.group.Name))
		member.Call(func() { member.Core.Leave(f.group.Name) })
		f.RunFor(3 * time.Second)
		require.NotContains(t, member.Core.ListUnavailableGroups(), f.group.Name)
		member.Call(func() { member.Core.SetFallbackCandidates([]string{f.group.Name}) })
		for index := range 300 {
			f.RunFor(10 * time.Millisecond)
			mayBeUnasked := index < 50 // The answer to an earlier query can still arrive.
			require.False(t, (isAvailable || mayBeUnasked) && slices.Contains(member.Core.ListUnavailableGroups(), f.group.Name))
		}
		require.Equal(t, isAvailable, slices.Contains(member.Core.Fallback().AvailableGroups, f.group.Name))
		require.NotEqual(t, isAvailable, slices.Contains(member.Core.ListUnavailableGroups(), f.group.Name))
		if isAvailable {
			availableCount++
		}
	}
	require.True(t, availableCount > 0 && availableCount < len(f.members))
}

// In this scenario a server denies the cut just before it notices it, and the handset then closes that session.
func TestDenialOfACutEndsWithItsSession(t *testing.T) {
	require.NoError(t, sim.RunSeed(7_000_011_377, sim.SeedOptions{StubsCryptography: true}).Err)
}
