package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestSuccessfulRevocationEndsTalkInACutOffSite(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	f.cutOffSite()
	var outcome *directory.Outcome
	f.RevokeHandset(f.Servers[1], f.crews[0], func(result directory.Outcome) { outcome = &result })
	f.requireWithin(10*time.Second, func() bool { return outcome != nil })
	f.RunFor(5 * time.Second)
	press := f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	f.RunFor(2 * time.Second)
	knownissue.ExpectFailure(t, "fallback-revocation", func(t knownissue.T) {
		assert.False(t, outcome.Err == nil && press.IsGranted())
	})
}

func TestSoleVoterRepeatsNoTokenAfterItsDiskAndClockWentBack(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	f.cutOffSite()
	f.Servers[0].SaveDiskCopy()
	f.Servers[0].StepWallClock(-time.Hour)
	pressAfterRollback := func() *sim.Press {
		f.InjectServerFault(workload.ActionRollback, f.Servers[0]).End()
		f.RunFor(newGenerationTimeout)
		press := f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
		f.RunFor(newGenerationTimeout)
		return press
	}
	first := pressAfterRollback()
	require.NotZero(t, first.Token)
	second := pressAfterRollback()
	knownissue.ExpectFailure(t, "fallback-clock", func(t knownissue.T) { assert.Greater(t, second.Token, first.Token) })
}
