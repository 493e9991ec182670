package revocation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestRestartedServerSendsNoAudioToAHandsetThatWasRevokedMeanwhile(t *testing.T) {
	for seed := range uint64(8) {
		cluster, err := sim.NewCluster(sim.Config{Seed: seed, ServerCount: 24, SiteDelay: 40 * time.Millisecond})
		require.NoError(t, err)
		s := &directorytest.Simulation{Cluster: cluster, T: t}
		group, err := s.CreateGroup("north", false, s.AddHandsets(40, handset.RelayConfig{}))
		require.NoError(t, err)
		restarted, revoked := s.ListReplicas(group)[1], s.Handsets[2:]
		outage := s.InjectServerFault(workload.ActionKill, restarted)
		for _, member := range revoked {
			// A handset that reaches no other server does not learn of its revocation, and keeps dialing.
			for _, server := range s.Servers {
				s.Block(member.Host, server.Host)
			}
			s.Unblock(member.Host, restarted.Host)
			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: member.Name()}))
		}
		s.Handsets[0].PressButton(group, sim.PressConfig{})
		s.RunFor(time.Second)
		countPlayedFrames := func() (count int) {
			for _, member := range revoked {
				count += member.PlayedFrames
			}
			return count
		}
		expectedCount := countPlayedFrames()
		// Only the group's replicas are reachable, so audio arrives long before the gossip of the list would.
		for _, server := range s.Servers {
			if !slices.Contains(s.ListReplicas(group), server) {
				s.Block(server.Host, restarted.Host)
			}
		}
		outage.End()
		s.RunFor(3 * time.Second)
		require.Equal(t, expectedCount, countPlayedFrames(), "seed %d", seed)
		require.Positive(t, s.Handsets[1].PlayedFrames)
	}
}
