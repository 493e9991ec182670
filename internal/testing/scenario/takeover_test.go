package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/workload"
)

func TestDownlinkLossDuringTakeoverCostsNoFrame(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(90, handset.RelayConfig{}))
	talker := f.members[0]
	f.startTalking(talker)
	f.RunFor(2 * time.Second)
	for _, replica := range f.ListReplicas(f.group) {
		if replica.Site() == talker.Site() {
			f.InjectServerFault(workload.ActionKill, replica)
		}
	}
	f.RunFor(100 * time.Millisecond)
	for _, listener := range f.members[1:] {
		listener.SetLink(netem.Profile{Delay: 45 * time.Millisecond, LossPercent: 20})
	}
	f.RunFor(300 * time.Millisecond)
	for _, listener := range f.members[1:] {
		listener.SetLink(wideAreaLink)
	}
	f.RunFor(2 * time.Second)
	report := f.requirePromises()
	require.Zero(t, report.LostFrames, report.FormatSummary())
}
