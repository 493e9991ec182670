package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestConsoleLeavesDrainingServersBeforeTheyStop(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	f.AddSiteDispatchers()
	f.RunFor(3 * time.Second)
	original := slices.Clone(f.Servers)
	for site := range original {
		f.AddServer(site)
	}
	f.RunFor(time.Second)
	for _, server := range original {
		f.DrainServer(server)
	}
	f.requireWithin(time.Minute, func() bool {
		return !slices.ContainsFunc(original, func(server *sim.Server) bool { return !server.IsRemoved })
	})
	f.members[0].RaiseAlarm(f.group.Name)
	f.RunFor(5 * time.Second)
	require.Less(t, f.requirePromises().Alarm.Max, 1000.0)
}
