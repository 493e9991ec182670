package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The only running server is not among the handset's bootstrap addresses.
func TestAlarmReachesAServerWhoseSessionWasClosed(t *testing.T) {
	const noClosedSession = -1
	alarmCounts := measureSeeds(t, 8, func(t *testing.T, seed uint64) int {
		f := startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 3})
		members, bootstrapServers := f.AddHandsets(30, handset.RelayConfig{}), slices.Clone(f.Servers)
		f.RunFor(time.Second)
		added, addition := f.AddServer(0)
		sessions := map[*sim.Handset]*transport.Session{}
		for _, member := range members {
			member.Core.Machine.(*transport.Endpoint).OnEstablished(func(session *transport.Session) {
				if session.Peer().ID == added.ID {
					sessions[member] = session
				}
			})
		}
		f.requireWithin(time.Minute, addition.IsEnded)
		console := f.AddDispatcher("console", 0, 0)
		f.createGroup(false, members)
		outage := f.InjectServerFault(sim.ActionDisconnect, added)
		hasClosedSession := func(member *sim.Handset) bool { return sessions[member] != nil && !sessions[member].IsEstablished() }
		if !f.WaitUntil(func() bool { return slices.ContainsFunc(members, hasClosedSession) }, time.Minute) {
			return noClosedSession
		}
		sender := members[slices.IndexFunc(members, hasClosedSession)]
		outage.End()
		crash := f.InjectServerFault(workload.ActionKill, bootstrapServers...)
		f.RunFor(5 * time.Second)
		if index := slices.IndexFunc(members, hasClosedSession); index >= 0 { // Otherwise all have connected again.
			sender = members[index]
		}
		sender.RaiseAlarm(f.group.Name)
		f.RunFor(2 * time.Second)
		alarmCount := countOpenAlarms(console)

		// The running server delivers the alarm of a handset that has its address.
		control := f.AddHandset(sim.HandsetConfig{Name: "control"})
		f.RunFor(time.Second)
		control.RaiseAlarm(f.group.Name)
		f.RunFor(5 * time.Second)
		require.Greater(t, countOpenAlarms(console), alarmCount)
		crash.End()
		f.requireOpenCount(5*time.Second, console, 2)
		return alarmCount
	})
	require.Greater(t, slices.Max(alarmCounts), noClosedSession)
	assert.NotContains(t, alarmCounts, 0)
}
