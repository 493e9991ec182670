package operations_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestAuditLogSurvivesTheReplacementOfEachDiskAsSoonAsAllServersAreReady(t *testing.T) {
	const entryCount = 2000
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	f, first := auditFixture{cluster, t}, cluster.Servers[0]
	first.Call(func() {
		for index := range entryCount {
			first.Node.Directory.RecordAudit(audit.Entry{Target: fmt.Sprint(index), Detail: strings.Repeat("x", 5000)})
		}
	})
	f.RunFor(time.Minute)
	for _, server := range f.Servers {
		f.InjectServerFault(workload.ActionWipe, server).End()
		isUnready := func(server *sim.Server) bool { return !server.Node.IsReady() }
		require.True(t, f.WaitUntil(func() bool { return !slices.ContainsFunc(f.Servers, isUnready) }, time.Minute))
	}
	assert.Equal(t, entryCount, len(f.listDetails(audit.Filter{})))
}

func TestAuditLogIsOnItsNewArchivistsAsSoonAsAllServersAreReady(t *testing.T) {
	const entryCount = 10_000
	for _, restartsServers := range []bool{false, true} {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 1, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
		require.NoError(t, err)
		f, founder := auditFixture{cluster, t}, cluster.Servers[0]
		founder.AuditDisk = storage.NewMemoryDisk()
		f.InjectServerFault(workload.ActionKill, founder).End()
		f.RunFor(5 * time.Second)
		for batch := range entryCount / 1000 {
			founder.Call(func() {
				for index := range 1000 {
					founder.Node.Directory.RecordAudit(audit.Entry{Target: fmt.Sprint(batch, index), Detail: strings.Repeat("x", 2000)})
				}
			})
			f.RunFor(time.Second)
		}
		founderID := founder.Node.Overlay.SelfID()
		for site := 0; slices.Contains(founder.Node.Overlay.PlaceRange(0), founderID); site++ {
			f.AddServer(site % 3)
			f.RunFor(100 * time.Millisecond)
		}
		require.True(t, f.WaitUntil(func() bool { return founder.Node.Host.GetRange(0) == nil }, time.Minute))
		if restartsServers {
			f.InjectServerFault(workload.ActionKill, f.Servers...).End()
		}
		isUnready := func(server *sim.Server) bool { return !server.Node.IsReady() }
		require.True(t, f.WaitUntil(func() bool { return !slices.ContainsFunc(f.Servers, isUnready) }, time.Minute))
		founder.AuditDisk = nil
		f.InjectServerFault(workload.ActionWipe, founder).End()
		f.RunFor(10 * time.Second)
		assert.Equal(t, entryCount, len(f.listDetails(audit.Filter{})))
	}
}
