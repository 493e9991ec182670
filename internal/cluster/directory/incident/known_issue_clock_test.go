package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func stepServerClocks(s *directorytest.Simulation, step time.Duration) {
	for _, server := range s.Servers {
		server.StepWallClock(step)
	}
	s.RunFor(5 * time.Second)
}

func TestDeletionFollowsACallFromAClockThatWasAhead(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.EnrollHandset("dana", "dispatcher")
	const step = 2 * directoryservice.CallExpiryMargin
	stepServerClocks(s, step)
	calledAt := s.Servers[0].WallClock()
	stepServerClocks(s, -step)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "dana"}))
	since := calledAt.Add(-directoryservice.CallExpiryMargin)
	deletedAt, err := directorytest.CallNode(s, func(n *node.Node, done func(time.Time, error)) {
		n.Directory.FetchDeletionTime("dana", since, done)
	})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "inv-call-reuse", func(t knownissue.T) { assert.True(t, deletedAt.After(since)) })
}
