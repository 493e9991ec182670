package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The intact voter has every committed entry, but no report proves that the other's replica is lost for good.
func TestFallbackGroupOfTwoServersSurvivesAnErasedDisk(t *testing.T) {
	for wipedIndex := range 2 {
		t.Run(fmt.Sprint("server ", wipedIndex), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 6, RangeCount: 16, HasFallbackGroups: true})
			cut, wiped := f.cutOffSite(), f.ListSiteServers(0)[wipedIndex]
			earlier := f.requireBurst(time.Second)
			f.InjectServerFault(workload.ActionWipe, wiped).End()
			f.RunFor(20 * time.Second)
			press := f.crews[1].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
			f.RunFor(3 * time.Second)
			knownissue.ExpectFailure(t, "fallback-4", func(t knownissue.T) { assert.NotZero(t, press.Token) })

			cut.End()
			f.requireWithin(time.Minute, f.AreServersReady)
			require.NoError(t, f.recoverRange())
			f.waitForPlacement()
			f.RunFor(10 * time.Second)
			cut = f.cutOffSite()
			require.Greater(t, f.requireBurst(time.Second).Token, earlier.Token)
			cut.End()
			f.requireWithin(time.Minute, f.AreServersReady)

			f.InjectServerFault(workload.ActionWipe, wiped).End()
			f.RunFor(20 * time.Second)
			drain := f.DrainServer(wiped)
			isDrained := f.WaitUntil(drain.IsEnded, time.Minute)
			knownissue.ExpectFailure(t, "fallback-4", func(t knownissue.T) { assert.True(t, isDrained) })
			require.NoError(t, f.recoverRange())
			f.requireWithin(time.Minute, drain.IsEnded)
		})
	}
}
