package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// One burst of 40 listeners takes over half of a link. The queued request needs the server of another group's burst.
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
	isGranted := f.WaitUntil(queued.IsGranted, 4*time.Second)
	knownissue.ExpectFailure(t, "queue-1", func(t knownissue.T) { assert.True(t, isGranted) })
}
