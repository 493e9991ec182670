package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// One burst of 40 listeners takes over half of a link. The queued talker's nearest replica carries another group.
func TestQueuedRequestOnLimitedLinksWaitsAtAnIdleFloorForAtMostOneLease(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, ServerLinkPacketsPerSecond: 1500})
	otherMembers := f.AddHandsets(40, handset.RelayConfig{})
	otherGroup, err := f.CreateGroup("south", false, otherMembers)
	require.NoError(t, err)
	f.createGroup(false, f.AddHandsets(40, handset.RelayConfig{}))
	f.RunFor(30 * time.Second)
	f.requireWithin(time.Second, otherMembers[0].PressButton(otherGroup, sim.PressConfig{}).IsGranted)
	f.RunFor(2 * time.Second)
	hold := f.startTalking(f.findMemberInSite(otherMembers[1].Site()))
	f.RunFor(2 * time.Second)
	queued := f.enqueuePress(f.findMemberInSite(otherMembers[0].Site()))
	hold.ReleaseButton()
	f.requireWithin(4*time.Second, queued.IsGranted)
	f.RunFor(2 * time.Second)
	assert.Zero(t, f.checkHistory().LostFrames)
}
