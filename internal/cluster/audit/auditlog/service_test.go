package auditlog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

type auditFixture struct {
	*sim.Cluster
	t *testing.T
}

func startAuditFixture(t *testing.T) auditFixture {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 9, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	return auditFixture{cluster, t}
}

func (f auditFixture) callServer(start func(server *sim.Server, finish func())) {
	server, isDone := f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { start(server, func() { isDone = true }) })
	require.True(f.t, f.RunUntil(func() bool { return isDone }, time.Minute))
}

func (f auditFixture) listDetails(filter audit.Filter) (details []string) {
	for filter.Limit = 700; ; {
		f.callServer(func(server *sim.Server, finish func()) {
			server.Node.Audit.FetchPage(filter, func(page audit.Page, err error) {
				require.NoError(f.t, err)
				for _, entry := range page.Entries {
					details = append(details, entry.Detail)
				}
				filter.Before = page.Next
				finish()
			})
		})
		if filter.Before == "" {
			return details
		}
	}
}

func (f auditFixture) splitServers() (archivists, others []*sim.Server) {
	for _, server := range f.Servers {
		if f.LocateRange(0).HasReplica(server.ID) {
			archivists = append(archivists, server)
		} else if server.IsHealthy() {
			others = append(others, server)
		}
	}
	return archivists, others
}

func TestAuditLogKeepsEveryChangeWhileEveryDiskIsReplaced(t *testing.T) {
	f := startAuditFixture(t)
	var changes []directory.GroupChange
	var expected []string
	for index := range 2500 {
		changes = append(changes, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")},
			directory.GroupChange{Name: "north", RemovedMembers: []string{"alice"}})
		if expected = append(expected, "removed alice", "added alice"); index == 2499 {
			expected[len(expected)-1] = "maximum burst 1m0s; queue limit 32; added alice"
		}
	}
	for batch := range slices.Chunk(changes, 500) {
		f.callServer(func(server *sim.Server, finish func()) {
			server.Node.Directory.ChangeGroups("dana", batch, func([]directory.Outcome) { finish() })
		})
	}
	require.Equal(t, expected, f.listDetails(audit.Filter{Target: "north"}))

	// A simulated server restarts with an empty archive.
	for _, server := range f.Servers {
		f.InjectServerFault(workload.ActionKill, server).End()
		f.RunFor(15 * time.Second)
	}
	archivists, _ := f.splitServers()
	for _, server := range archivists {
		f.DrainServer(server)
	}
	require.True(t, f.WaitUntil(func() bool { return !slices.ContainsFunc(archivists, (*sim.Server).IsRunning) }, time.Minute))
	assert.Equal(t, expected, f.listDetails(audit.Filter{Actor: "dana"}))
	assert.Empty(t, f.listDetails(audit.Filter{Actor: "olivia"}))
}

func TestAuditEventOnIsolatedServerIsStoredOnce(t *testing.T) {
	f := startAuditFixture(t)
	_, others := f.splitServers()
	isolation := f.InjectServerFault(workload.ActionIsolate, others[0])
	var eventTime time.Time
	others[0].Node.Directory.OnAudit(func(record *wire.AuditRecord) { eventTime = time.UnixMilli(record.TimeMs) })
	for _, server := range others[:2] {
		server.Call(func() {
			server.Node.Directory.RecordAudit(audit.Entry{Time: eventTime, Action: "alarm.raise", Detail: "shared"})
		})
	}
	f.RunFor(time.Second)
	others[0].Call(func() { others[0].Node.Directory.RecordAudit(audit.Entry{Action: "alarm.raise", Detail: "isolated"}) })
	f.RunFor(10 * time.Second)
	isolation.End()
	f.RunFor(15 * time.Second)
	f.InjectServerFault(workload.ActionKill, others[:2]...)
	assert.Equal(t, []string{"isolated", "shared"}, f.listDetails(audit.Filter{}))
}

func TestDrainWaitsUntilTheAuditArchiveIsCopied(t *testing.T) {
	f := startAuditFixture(t)
	_, others := f.splitServers()
	const entryCount = 300
	others[0].Call(func() {
		for index := range entryCount {
			others[0].Node.Directory.RecordAudit(audit.Entry{Target: fmt.Sprint(index), Detail: strings.Repeat("x", 30_000)})
		}
	})
	f.DrainServer(others[0])
	require.True(t, f.WaitUntil(func() bool { return others[0].IsRemoved }, time.Minute))
	assert.Equal(t, entryCount, len(f.listDetails(audit.Filter{})))
}

// Each request of an export adds an audit entry on the server that takes it.
func TestDrainEndsWhileAuditEntriesKeepArriving(t *testing.T) {
	f := startAuditFixture(t)
	_, others := f.splitServers()
	f.DrainServer(others[0])
	for index := 0; !others[0].IsRemoved; index++ {
		require.Less(t, index, 400, "the drain has not ended after 20 s")
		others[0].Call(func() { others[0].Node.Directory.RecordAudit(audit.Entry{Target: fmt.Sprint(index)}) })
		f.RunFor(50 * time.Millisecond)
	}
	assert.Len(t, f.listDetails(audit.Filter{Target: "0"}), 1)
}
