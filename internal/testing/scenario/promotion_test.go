package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// countRefusalsAfterSecondFailure kills a server 3 s after another has returned from an outage of 12 s, and returns the
// number of groups whose press then gets no_quorum.
func countRefusalsAfterSecondFailure(t *testing.T, hasContention bool) (refusalCount int) {
	const groupCount = 12
	f := startSharedCores(t)
	talkers, groups := f.AddHandsets(groupCount, handset.RelayConfig{}), []*sim.Group{}
	for index := range talkers {
		group, err := f.CreateGroup(fmt.Sprint("crew-", index), false, talkers[index:index+1])
		require.NoError(t, err)
		groups = append(groups, group)
	}
	f.RunFor(5 * time.Second)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers[0])
	f.RunFor(12 * time.Second)
	if hasContention {
		f.takeCores()
	}
	outage.End()
	f.RunFor(3 * time.Second)
	f.InjectServerFault(workload.ActionKill, f.Servers[1])
	f.RunFor(5 * time.Second)
	var presses []*sim.Press
	for index, talker := range talkers {
		presses = append(presses, talker.PressButton(groups[index], sim.PressConfig{Duration: time.Second}))
	}
	f.RunFor(3 * time.Second)
	for _, press := range presses {
		if press.Reason == handset.ReasonNoQuorum {
			refusalCount++
		}
	}
	return refusalCount
}

func TestServerThatReturnedToIdleCoresReplacesAnotherVoter(t *testing.T) {
	assert.Zero(t, countRefusalsAfterSecondFailure(t, false))
}

func TestServerThatReturnedToBusyCoresReplacesAnotherVoter(t *testing.T) {
	assert.Zero(t, countRefusalsAfterSecondFailure(t, true))
}
