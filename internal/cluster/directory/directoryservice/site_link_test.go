package directoryservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
)

func TestIncidentReachesEveryHandsetWhileTheLinkBetweenTwoSitesIsCut(t *testing.T) {
	directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
		for _, first := range s.Servers {
			for _, second := range s.Servers {
				if first.Site() == s.Servers[1].Site() && second.Site() == s.Servers[2].Site() {
					s.InjectServerFault(sim.ActionCutLinks, first, second)
				}
			}
		}
		s.RunFor(5 * time.Second)
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
		s.RequireIncidentCount(1, 5*time.Second)
	})
}
