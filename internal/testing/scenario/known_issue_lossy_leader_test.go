package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestPressesAreAcceptedInTheFirstSecondsOfALossyLeader(t *testing.T) {
	t.Parallel()
	const maxSeed, groupCount = 1000, 10
	refusalCount := 0
	for seed := uint64(1); seed <= maxSeed && refusalCount == 0; seed++ {
		cluster, err := sim.NewCluster(sim.Config{
			Seed: seed, ServerCount: 3, RangeCount: 1, SiteDelay: 15 * time.Millisecond, HandsetLink: sim.StormLink,
			DiskLatency: 20 * time.Millisecond, Acceleration: sim.Acceleration{StubsCryptography: true},
		})
		require.NoError(t, err)
		talkers, groups := cluster.AddHandsets(groupCount, handset.RelayConfig{}), []*sim.Group{}
		for index := range talkers {
			group, err := cluster.CreateGroup(fmt.Sprint("crew-", index), false, talkers[index:index+1])
			require.NoError(t, err)
			groups = append(groups, group)
		}
		cluster.RunFor(3 * time.Second)
		cluster.FindController(groups[0]).SetLink(netem.Profile{Jitter: 200 * time.Millisecond, LossPercent: 40, LossBurst: 3})
		var presses []*sim.Press
		for index, talker := range talkers {
			cluster.RunFor(150 * time.Millisecond)
			presses = append(presses, talker.PressButton(groups[index], sim.PressConfig{Duration: time.Second}))
		}
		cluster.RunFor(3 * time.Second)
		for _, press := range presses {
			if press.Reason == handset.ReasonNoQuorum {
				refusalCount++
			}
		}
	}
	knownissue.ExpectFailure(t, "K14", func(t knownissue.T) { assert.Zero(t, refusalCount) })
}
