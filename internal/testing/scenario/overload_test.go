package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/workload"
)

// measureTrafficDuringQueues delays the links of all servers by 0 to 105 ms for 4 s.
func (f *fixture) measureTrafficDuringQueues() float64 {
	return f.MeasureTraffic(func() {
		for step := range 100 {
			for _, server := range f.Servers {
				server.SetLink(netem.Profile{Delay: time.Duration(min(step%14, 14-step%14)) * 15 * time.Millisecond})
			}
			f.RunFor(40 * time.Millisecond)
		}
	}).ServerPacketRate
}

func startBurstForSixty(t *testing.T) (f *fixture, packetRate float64) {
	f = startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(60, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	return f, f.MeasureTraffic(func() { f.RunFor(2 * time.Second) }).ServerPacketRate
}

type fullLoad struct{}

func (fullLoad) IsBusy() bool      { return true }
func (fullLoad) IsSaturated() bool { return true }
func (fullLoad) IsCongested() bool { return true }
func (fullLoad) IsLinkFull() bool  { return false }

// Retransmissions that multiply the load of servers which have fallen behind keep them behind.
func TestQueuesAtBusyServersDoNotDoubleTheTraffic(t *testing.T) {
	f, idleRate := startBurstForSixty(t)
	for _, server := range f.Servers {
		server.Node.Forwarder.SetLoad(fullLoad{})
	}
	require.Less(t, f.measureTrafficDuringQueues()/idleRate, 2.0)
}

// The first silence gets a full repair, since it may be a loss. Minimal repair then adds a NACK and a copy
// per two batches, and the talker and the other parents add a little.
func TestSustainedQueuesReduceRepairWithoutAStatementOfTheServers(t *testing.T) {
	f, idleRate := startBurstForSixty(t)
	require.Less(t, f.measureTrafficDuringQueues()/idleRate, 4.5)
	require.Less(t, f.measureTrafficDuringQueues()/idleRate, 2.0)
}

func TestQueueDuringReconnectionCausesNoLateFrame(t *testing.T) {
	f := startSmallGroup(t)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	f.RunFor(time.Second)
	talker := f.members[0]
	talker.Uplink.Profile.Delay += 200 * time.Millisecond
	for _, listener := range f.members[1:] {
		listener.Downlink.Profile.Delay += 100 * time.Millisecond
	}
	outage.End()
	f.RunFor(10 * time.Second)
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	for _, member := range f.members {
		member.SetLink(wideAreaLink)
	}
	f.RunFor(3 * time.Second)
	report, err := f.CheckHistory(checker.Options{})
	require.NoError(t, err)
	require.Positive(t, report.ListenerFrames)
	require.LessOrEqual(t, report.FrameDelay.Max, 400.0)
}

func TestSlowServersGetNoFurtherHandshakes(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(10, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	countHandshakes := func() (count uint64) {
		for _, server := range f.Servers {
			count += server.Node.Endpoint.Stats().HandshakesCompleted
		}
		return count
	}
	initialCount := countHandshakes()
	for _, member := range f.members {
		member.Downlink.Profile.Delay += 2 * time.Second
	}
	f.RunFor(10 * time.Second)
	require.Equal(t, initialCount, countHandshakes())
}
