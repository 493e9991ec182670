package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
)

// callState counts what one server retains of private calls.
type callState struct{ streamCount, callCount, floorCount int }

// runCallsOfNewPairs stores a burst of a new pair every 10 s. It returns the first server's state after each half of 40 minutes.
func runCallsOfNewPairs(f *recordingFixture) (states []callState) {
	const interval, callsPerHalf, memberCount = 10 * time.Second, 120, 24
	f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
	f.observe(f.members...)
	node := f.Servers[0].Node
	var calls []wire.ID
	for index := range 2 * callsPerHalf {
		endsAt := f.Now() + interval
		f.storeCallBurst(f.members[index%memberCount], f.members[(index+1+index/memberCount)%memberCount])
		calls = append(calls, wire.GroupID(f.group.Name))
		if f.RunFor(endsAt - f.Now()); len(calls)%callsPerHalf != 0 {
			continue
		}
		state := callState{streamCount: node.Forwarder.Stats().StreamCount}
		for _, call := range calls {
			if node.Directory.GetGroup(call) != nil {
				state.callCount++
			}
			if node.Controller.GetFloor(call) != nil {
				state.floorCount++
			}
		}
		states = append(states, state)
	}
	return states
}

func TestStateOfPrivateCallsLevelsOffAfterTheRetention(t *testing.T) {
	const callsPerMinute = 6
	states := runCallsOfNewPairs(startShortRetentionFixture(t, 5*time.Minute))
	assert.InDelta(t, states[0].callCount, states[1].callCount, callsPerMinute)
	assert.InDelta(t, states[0].floorCount, states[1].floorCount, callsPerMinute)
	assert.Less(t, states[1].streamCount, 3*callsPerMinute, "only the calls that have listeners have streams")
}
