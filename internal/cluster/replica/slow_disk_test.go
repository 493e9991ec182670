package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCandidateWaitsForTheVoteOfASlowDisk(t *testing.T) {
	for _, latency := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond} {
		for slowIndex := range 2 {
			t.Run(fmt.Sprint(latency, " at follower ", slowIndex), func(t *testing.T) {
				c, leader, first, second := startRange(t)
				initialTerm := c.sumTerms()
				[]*testServer{first, second}[slowIndex].diskLatency = latency
				c.killServers(leader)
				c.waitUntil(5*time.Second, c.hasAllLeaders)
				assert.LessOrEqual(t, c.sumTerms(), initialTerm+2)
			})
		}
	}
}

func TestSlowLeaderHandsOverOnlyToAMajorityOfFastDisks(t *testing.T) {
	for slowCount := 1; slowCount <= 3; slowCount++ {
		t.Run(fmt.Sprint(slowCount, " slow disks"), func(t *testing.T) {
			c, leader, first, second := startRange(t)
			for _, server := range []*testServer{leader, first, second}[:slowCount] {
				server.diskLatency = 550 * time.Millisecond
			}
			initialTerm := c.sumTerms()
			for range 20 {
				first.computer.Call(func() { first.Store(0, testModule, c.history.createCommand(), func([]byte, error) {}) })
				c.network.RunFor(300 * time.Millisecond)
			}
			require.True(t, c.hasAllLeaders())
			assert.Equal(t, slowCount > 1, c.sumTerms() == initialTerm)
			assert.Equal(t, slowCount > 1, leader.GetRange(0).IsLeader())
		})
	}
}

func TestSlowLeaderHandsOverAfterBriefFollowerStall(t *testing.T) {
	isLeaderReplaced := func(followerLatency time.Duration) bool {
		c, leader, first, second := startRange(t)
		storeCommands := func(count int) {
			for range count {
				second.computer.Call(func() { second.Store(0, testModule, c.history.createCommand(), func([]byte, error) {}) })
				c.network.RunFor(300 * time.Millisecond)
			}
		}
		first.diskLatency = followerLatency
		storeCommands(4)
		first.diskLatency = testDiskLatency
		storeCommands(3)
		leader.diskLatency = 700 * time.Millisecond
		storeCommands(10)
		return first.GetRange(0).IsLeader() || second.GetRange(0).IsLeader()
	}
	require.True(t, isLeaderReplaced(testDiskLatency))
	assert.True(t, isLeaderReplaced(600*time.Millisecond))
}
