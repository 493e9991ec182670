package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestListenerRepairsLossesAfterItWasPausedAtTheStartOfABurst(t *testing.T) {
	f := startSmallGroup(t)
	listener := f.members[1]
	pause := f.InjectHandsetFault(workload.ActionPause, listener)
	press := f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	press.ReleaseButton()
	pause.End()
	f.RunFor(15 * time.Second)

	f.startTalking(f.members[0])
	f.RunFor(200 * time.Millisecond)
	listener.Downlink.Blocked = true
	f.RunFor(170 * time.Millisecond)
	listener.Downlink.Blocked = false
	f.RunFor(time.Second)
	require.Zero(t, f.requirePromises().LostFrames)
}

func TestAcknowledgementsInOneGroupDoNotHideASilentReplicaOfAnother(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	// The talker's replica hears the controller of the other group, but not that of f.group.
	controller, other := f.FindController(f.group), f.group
	for index := 0; f.FindController(other) == controller; index++ {
		other = &sim.Group{Name: fmt.Sprint("south-", index)}
	}
	other, err := f.CreateGroup(other.Name, false, f.members)
	require.NoError(t, err)
	replica := f.FindController(other)
	talker := f.members[slices.Index(f.Servers, replica)]
	f.RunFor(5 * time.Second)
	f.requireWithin(time.Second, talker.PressButton(other, sim.PressConfig{}).IsGranted)
	f.startTalking(talker)
	f.CutLinksWithoutDetours(controller, replica)
	f.RunFor(10 * time.Second)
	require.Zero(t, f.requirePromises().LostFrames)
}

func TestStandbyReplacesAPrimaryThatFailedDuringSilenceWithinThePlannedGap(t *testing.T) {
	t.Parallel()
	cluster, err := sim.NewCluster(sim.Config{Seed: *defaultSeed, ServerCount: 6})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(100, handset.RelayConfig{}))
	f.CutAccess(f.findFanoutServer(), f.members[1:])
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.requireEveryFrame()
}
