package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThriftyConfirmationsAlternateBetweenFollowers(t *testing.T) {
	const confirmationCount, interval = 6, 700 * time.Millisecond
	c, leader, first, second := startRange(t)
	c.network.RunFor(3 * time.Second)
	before := c.countMessages()
	for range confirmationCount {
		_, err := c.runCall(leader, func(o *outcome) { leader.GetRange(0).ConfirmLeadershipThriftily(o.setError) })
		require.NoError(t, err)
		c.network.RunFor(interval)
	}
	require.EqualValues(t, 2*confirmationCount, c.countMessages()-before)
	require.True(t, first.GetRange(0).HasLeaderContact(3*interval))
	require.True(t, second.GetRange(0).HasLeaderContact(3*interval))
}

func TestThriftyConfirmationFallsBackToTheOtherFollower(t *testing.T) {
	c, leader, first, _ := startRange(t)
	c.network.RunFor(3 * time.Second)
	c.killServers(first)
	for range 2 {
		var confirmation outcome
		leader.computer.Call(func() { leader.GetRange(0).ConfirmLeadershipThriftily(confirmation.setError) })
		c.network.RunFor(minRetransmitDelay + 5*testSiteDelay)
		require.Equal(t, outcome{isDone: true}, confirmation)
	}
}

func TestReadsDuringAnAppendCauseNoEmptyAppends(t *testing.T) {
	c, leader, _, _ := startRange(t)
	c.network.RunFor(3 * time.Second)
	before := c.countMessages()
	leader.computer.Call(func() { leader.GetRange(0).ConfirmLeadership(func(error) {}) })
	c.network.RunFor(testSiteDelay)
	leader.computer.Call(func() { leader.GetRange(0).Propose(testModule, make([]byte, 64), nil) })
	c.network.RunFor(time.Second)
	// A heartbeat, the entry and its commit index each go to two followers, which answer.
	require.EqualValues(t, 3*2*2, c.countMessages()-before)
}
