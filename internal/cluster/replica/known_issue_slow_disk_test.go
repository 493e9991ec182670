package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
)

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
	isReplaced := isLeaderReplaced(600 * time.Millisecond)
	knownissue.ExpectFailure(t, "fix-94", func(t knownissue.T) { assert.True(t, isReplaced) })
}
