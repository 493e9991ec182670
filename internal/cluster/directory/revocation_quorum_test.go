package directory_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// planMajorityLoss returns a function that kills two replicas of a range, and another range that keeps its majority.
func (s *simulation) planMajorityLoss(rangeID wire.RangeID) (available wire.RangeID, stop func()) {
	replicas, _ := s.listReplicas(rangeID)
	for ; ; available++ {
		if others, _ := s.listReplicas(available); !slices.Contains(others, replicas[0]) {
			break
		}
	}
	return available, func() {
		s.InjectServerFault(workload.ActionKill, replicas[:2]...)
		s.RunFor(10 * time.Second)
	}
}

func TestRepeatedChangeFailsWhileTheRevocationListIsNotWritable(t *testing.T) {
	s := startSimulation(t, 1, 0)
	available, stop := s.planMajorityLoss(0)
	replaced, demoted := nameInRange("replaced", available), nameInRange("demoted", available)
	s.enrollHandset(replaced, "crew")
	s.enrollHandset(demoted, "operator")
	code := s.issueCode(replaced, "crew")
	stop()
	for range 2 {
		_, err := s.redeemCode(code, "second key")
		require.ErrorContains(t, err, "only when the revocation list is writable")
		require.ErrorContains(t, s.changeHandsets(directory.HandsetChange{Name: demoted, Role: "crew"}),
			"only when the revocation list is writable")
	}
}

func TestRevocationFailsWhileAnotherRangeServesBeyondAPartition(t *testing.T) {
	s := startSimulation(t, 1, 0)
	listReplicas, _ := s.listReplicas(0)
	var separated []*sim.Server
	for rangeID := wire.RangeID(1); len(separated) < 2; rangeID++ {
		replicas, _ := s.listReplicas(rangeID)
		separated = slices.DeleteFunc(replicas, func(server *sim.Server) bool {
			return server == s.Servers[0] || slices.Contains(listReplicas, server)
		})
	}
	revocation := directory.HandsetChange{Name: nameInRange("lost", 0), Mode: directory.ModeRevoke}
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: revocation.Name}))
	partition := s.InjectPartition(separated, nil)
	require.ErrorContains(t, s.changeHandsets(revocation), "is revoked on the reachable servers")
	partition.End()
	s.requireRevoked(revocation.Name, 5*time.Second)
	require.NoError(t, s.changeHandsets(revocation))
}

// The paused servers still count as alive when RefreshRevocation selects its ranges, from a random offset.
func TestRefreshRevocationSucceedsJustAfterTwoServersArePaused(t *testing.T) {
	const refreshCount = 200
	for serverCount, siteCount := range map[int]int{4: 1, 6: 3} {
		for survivorIndex := range 3 {
			cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: serverCount, SiteCount: siteCount, RangeCount: 128})
			require.NoError(t, err)
			s := &simulation{Cluster: cluster, t: t}
			s.RunFor(2 * time.Second)
			replicas, _ := s.listReplicas(0)
			s.InjectServerFault(workload.ActionPause, slices.Delete(replicas, survivorIndex, survivorIndex+1)...)
			errs := callDirectory(s, func(d *directory.Service, done func([]error)) {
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
