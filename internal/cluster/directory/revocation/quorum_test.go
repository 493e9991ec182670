package revocation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// planMajorityLoss returns a function that kills two replicas of a range, and another range that keeps its majority.
func planMajorityLoss(s *directorytest.Simulation, rangeID wire.RangeID) (available wire.RangeID, stop func()) {
	replicas, _ := s.ListVoters(rangeID)
	for ; ; available++ {
		if others, _ := s.ListVoters(available); !slices.Contains(others, replicas[0]) {
			break
		}
	}
	return available, func() {
		s.InjectServerFault(workload.ActionKill, replicas[:2]...)
		s.RunFor(10 * time.Second)
	}
}

func TestRepeatedChangeFailsWhileTheRevocationListIsNotWritable(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	available, stop := planMajorityLoss(s, 0)
	replaced, demoted := directorytest.NameInRange("replaced", available), directorytest.NameInRange("demoted", available)
	s.EnrollHandset(replaced, "crew")
	s.EnrollHandset(demoted, "operator")
	code := s.IssueCode(replaced, "crew")
	stop()
	for range 2 {
		_, err := s.RedeemCode(code, "second key")
		require.ErrorContains(t, err, "only when the revocation list is writable")
		require.ErrorContains(t, s.ChangeHandsets(directory.HandsetChange{Name: demoted, Role: "crew"}),
			"only when the revocation list is writable")
	}
}

func TestRevocationFailsWhileAnotherRangeServesBeyondAPartition(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	listReplicas, _ := s.ListVoters(0)
	var separated []*sim.Server
	for rangeID := wire.RangeID(1); len(separated) < 2; rangeID++ {
		replicas, _ := s.ListVoters(rangeID)
		separated = slices.DeleteFunc(replicas, func(server *sim.Server) bool {
			return server == s.Servers[0] || slices.Contains(listReplicas, server)
		})
	}
	revocation := directory.HandsetChange{Name: directorytest.NameInRange("lost", 0), Mode: directory.ModeRevoke}
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: revocation.Name}))
	partition := s.InjectPartition(separated, nil)
	require.ErrorContains(t, s.ChangeHandsets(revocation), "is revoked on the reachable servers")
	partition.End()
	s.RequireRevoked(revocation.Name, 5*time.Second)
	require.NoError(t, s.ChangeHandsets(revocation))
}

// The paused servers still count as alive when RefreshRevocation selects its ranges, from a random offset.
func TestRefreshRevocationSucceedsJustAfterTwoServersArePaused(t *testing.T) {
	const refreshCount = 200
	for serverCount, siteCount := range map[int]int{4: 1, 6: 3} {
		for survivorIndex := range 3 {
			cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: serverCount, SiteCount: siteCount, RangeCount: 128})
			require.NoError(t, err)
			s := &directorytest.Simulation{Cluster: cluster, T: t}
			s.RunFor(2 * time.Second)
			replicas, _ := s.ListVoters(0)
			s.InjectServerFault(workload.ActionPause, slices.Delete(replicas, survivorIndex, survivorIndex+1)...)
			errs := directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]error)) {
				var results []error
				for range refreshCount {
					d.RefreshRevocation("olivia", func(err error) {
						if results = append(results, err); len(results) == refreshCount {
							done(results)
						}
					})
				}
			})
			assert.NoError(t, errors.Join(errs...), "serverCount %d, survivorIndex %d", serverCount, survivorIndex)
		}
	}
}
