package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// With some delays, the controller proposes the grant after the import and before it has applied that.
func TestPressThatRacesARestoreIsGranted(t *testing.T) {
	for delay := time.Duration(0); delay <= 60*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(fmt.Sprint("restore after ", delay), func(t *testing.T) {
			f := startSmallGroup(t)
			restore := f.backUpRange()
			press := f.members[0].PressButton(f.group, sim.PressConfig{})
			f.RunFor(delay)
			restore()
			f.requireWithin(6*time.Second, func() bool { return press.IsGranted() || press.IsEnded() })
			require.True(t, press.IsGranted(), "the press was refused with reason %q", press.Reason)
		})
	}
}

// With one server, the talker has no other replica to send to.
func TestHoldThatTheBackupContainsIsHeardThroughTheRestore(t *testing.T) {
	f := startCluster(t, 1)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	holder := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	f.backUpRange()()
	f.RunFor(3 * time.Second)
	require.False(t, holder.IsEnded())
	f.requireEveryFrame()
}

// A proposal that is applied together with a restore must not revive the timer of a replaced arbiter.
func TestProposalThatRacesARestoreEndsNoHold(t *testing.T) {
	f := startSmallGroup(t)
	hold := f.startTalking(f.members[0])
	restore := f.backUpRange()
	controller := f.FindController(f.group)
	f.members[1].PressButton(f.group, sim.PressConfig{})
	f.Filter = func(packet simnet.Packet) bool { // The followers acknowledge both entries at once.
		return packet.Source != controller.Host || !f.isServer(packet.Destination)
	}
	f.AfterFunc(100*time.Millisecond, func() { f.Filter = nil })
	restore()
	f.RunFor(8 * time.Second)
	require.False(t, hold.IsEnded(), "the hold ended with reason %q", hold.Reason)
}
