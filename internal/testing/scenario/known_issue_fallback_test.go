package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestCrewReplaysAFallbackBurstAfterItsSiteIsLost(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	cut := f.cutOffSite()
	press := f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
	countReplayedFrames := func() (frameCount int) {
		crew := f.crews[1]
		crew.Call(func() {
			crew.Core.Recordings().Download(f.fallback.Name, press.Token, func(_ *wire.BurstInfo, frames [][]byte, _ error) {
				frameCount = len(frames)
			})
		})
		f.RunFor(10 * time.Second)
		return frameCount
	}
	require.Equal(t, press.FrameCount, countReplayedFrames())

	lost, survivor := f.Servers[0], f.Servers[1]
	f.InjectServerFault(workload.ActionKill, lost)
	f.RunFor(5 * time.Second)
	survivor.Call(func() { require.NoError(t, survivor.Node.Overlay.RemoveMember(lost.ID)) })
	f.RunFor(30 * time.Second)
	require.NotEmpty(t, f.ListStorageServers(f.fallback.Name, press.Token, press.FrameCount))
	frameCount := countReplayedFrames()
	knownissue.ExpectFailure(t, "fallback-3", func(t knownissue.T) { assert.Equal(t, press.FrameCount, frameCount) })
}
