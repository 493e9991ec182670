package access_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording"
	"ringtalk/internal/testing/recordingtest"
	"ringtalk/internal/testing/workload"
)

var groupID = wire.GroupID(recordingtest.GroupName)

func checkMembership(s *recordingtest.Simulation, name string) (directory.Entitlement, wire.RecordingRefusal) {
	return recordingtest.Call(s,
		func(service *recording.Service, done func(directory.Entitlement, wire.RecordingRefusal)) {
			service.Queries.Access.CheckMembership(groupID, wire.HandsetID(name), done)
		})
}

func TestMemberIsEntitledToTheVersionsOfItsMembership(t *testing.T) {
	s := recordingtest.Start(t)
	entitlement, refusal := checkMembership(s, s.Listener.Name())
	require.Zero(t, refusal)
	assert.True(t, entitlement.Contains(math.MaxUint64))
	assert.False(t, entitlement.Contains(entitlement.GetFirstVersion()-1))
	_, refusal = checkMembership(s, "stranger")
	assert.Equal(t, wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED, refusal)
}

func TestAnswerIsCachedBrieflyAndThenNeedsAMajority(t *testing.T) {
	s := recordingtest.Start(t)
	_, refusal := checkMembership(s, s.Listener.Name())
	require.Zero(t, refusal)
	s.InjectServerFault(workload.ActionKill, s.Servers[1:]...)
	_, refusal = checkMembership(s, s.Listener.Name())
	require.Zero(t, refusal)
	s.RunFor(3 * time.Second)
	_, refusal = checkMembership(s, s.Listener.Name())
	assert.Equal(t, wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE, refusal)
}

func TestDeviceMayFetchNoBurstThatEndedBeforeItsEnrollment(t *testing.T) {
	s := recordingtest.Start(t)
	entitlement, _ := checkMembership(s, s.Listener.Name())
	peer, version := s.Listener.Credentials.Identity, entitlement.GetFirstVersion()
	issuedAt := peer.IssuedAt.UnixMilli()
	bursts := []*wire.BurstInfo{
		{Token: 1, GroupVersion: version, StartedAtMs: issuedAt - 2000, FrameCount: 50},
		{Token: 2, GroupVersion: version, StartedAtMs: issuedAt - 500, FrameCount: 50},
		{Token: 3, GroupVersion: version - 1, StartedAtMs: issuedAt + 1000, FrameCount: 50},
	}
	entitled, err := recordingtest.Call(s, func(service *recording.Service, done func([]*wire.BurstInfo, error)) {
		service.Queries.Access.SelectEntitled(peer, entitlement, bursts, done)
	})
	require.NoError(t, err)
	assert.Equal(t, bursts[1:2], entitled)
}
