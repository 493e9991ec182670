package auditlog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/server/drain"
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

func TestArchivistsThatHaveTheSameRecordsSendThemOnce(t *testing.T) {
	const entryCount, detailSize = 4000, 1000
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	f, first := auditFixture{cluster, t}, cluster.Servers[0]
	countBytes := func() (byteCount uint64) {
		for _, server := range f.Servers {
			byteCount += server.Node.Endpoint.Stats().BytesReceived
		}
		return byteCount
	}
	f.RunFor(5 * time.Second)
	startCount := countBytes()
	for _, server := range f.Servers {
		server.Call(func() {
			for index := range entryCount {
				entry := audit.Entry{Time: first.Node.Overlay.GetRingTime().Truncate(time.Hour), Target: fmt.Sprint(index)}
				entry.Detail = strings.Repeat("x", detailSize)
				server.Node.Audit.Archive.Append(entry.Encode())
			}
		})
	}
	f.RunFor(time.Minute)
	// Each of the six copies would otherwise carry every record.
	assert.Less(t, countBytes()-startCount, uint64(entryCount*detailSize))
	for _, server := range f.Servers {
		assert.True(t, server.Node.Audit.IsHandedOver(server.Node.Audit.Archive.LastArrival()))
	}
	assert.Len(t, f.listDetails(audit.Filter{}), entryCount)
}

const founderEntryCount = 10_000

// replaceFounder adds servers until the sole founder has no replica. The copy of its audit log is then in progress.
func replaceFounder(t *testing.T) (auditFixture, *sim.Server) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 1, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
	require.NoError(t, err)
	f, founder := auditFixture{cluster, t}, cluster.Servers[0]
	founder.AuditDisk = storage.NewMemoryDisk()
	f.InjectServerFault(workload.ActionKill, founder).End()
	f.RunFor(5 * time.Second)
	for batch := range founderEntryCount / 1000 {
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
	return f, founder
}

func TestAuditLogIsOnItsNewArchivistsAsSoonAsAllServersAreReady(t *testing.T) {
	for _, restartsServers := range []bool{false, true} {
		f, founder := replaceFounder(t)
		if restartsServers {
			f.InjectServerFault(workload.ActionKill, f.Servers...).End()
		}
		isUnready := func(server *sim.Server) bool { return !server.Node.IsReady() }
		require.True(t, f.WaitUntil(func() bool { return !slices.ContainsFunc(f.Servers, isUnready) }, time.Minute))
		founder.AuditDisk = nil
		f.InjectServerFault(workload.ActionWipe, founder).End()
		f.RunFor(10 * time.Second)
		assert.Equal(t, founderEntryCount, len(f.listDetails(audit.Filter{})))
	}
}

// fetchReadError returns the error of a read of the audit log through the newest server.
func (f auditFixture) fetchReadError() (readErr error) {
	server, isDone := f.Servers[len(f.Servers)-1], false
	server.Call(func() {
		server.Node.Audit.FetchPage(audit.Filter{Limit: 1}, func(_ audit.Page, err error) { readErr, isDone = err, true })
	})
	require.True(f.t, f.WaitUntil(func() bool { return isDone }, time.Minute))
	return readErr
}

func TestAuditLogIsPartialWhileAnUnfinishedPredecessorIsDown(t *testing.T) {
	for _, restartsSuccessors := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart %t", restartsSuccessors), func(t *testing.T) {
			f, founder := replaceFounder(t)
			crash := f.InjectServerFault(workload.ActionKill, founder)
			if restartsSuccessors {
				f.InjectServerFault(workload.ActionKill, f.Servers[1:]...).End()
			}
			f.RunFor(30 * time.Second)
			require.ErrorIs(t, f.fetchReadError(), majority.ErrPartialView)
			crash.End()
			f.RunFor(time.Minute)
			f.InjectServerFault(workload.ActionKill, founder)
			f.RunFor(10 * time.Second)
			assert.Equal(t, founderEntryCount, len(f.listDetails(audit.Filter{})))
		})
	}
}

func TestAuditLogDoesNotAwaitTheServersLostInAForcedRecovery(t *testing.T) {
	for _, lostCount := range []int{2, 3} {
		f := startAuditFixture(t)
		archivists, others := f.splitServers()
		f.InjectServerFault(workload.ActionKill, archivists[:lostCount]...)
		executor, isRecovered := others[len(others)-1], false
		executor.Call(func() {
			isAbandoned := func() bool { return false }
			executor.Node.Drain.RecoverRange(0, false, isAbandoned, func(_ drain.RangeRecovery, err error) {
				isRecovered = err == nil
			})
		})
		require.True(t, f.WaitUntil(func() bool { return isRecovered }, time.Minute))
		for range 20 {
			f.RunFor(time.Second)
			f.listDetails(audit.Filter{})
		}
		for _, server := range others {
			assert.Equal(t, server.Node.Host.GetRange(0) == nil, server.Node.Audit.Archive.IsPartial())
		}
	}
}

func TestAuditLogStaysCompleteAfterADrainBesideAFailedStore(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Second; delay += time.Second {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 4, RangeCount: 1})
		require.NoError(t, err)
		f := auditFixture{cluster, t}
		archivists := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server.Node.Host.GetRange(0) == nil })
		archivists[1].AuditDisk = storage.NewMemoryDisk()
		f.InjectServerFault(workload.ActionKill, archivists[1]).End()
		f.RunFor(10*time.Second + delay)
		archivists[1].AuditDisk.SetFull(true)
		require.True(t, f.WaitUntil(f.DrainServer(archivists[0]).IsEnded, time.Minute))
		f.RunFor(30 * time.Second)
		assert.NoError(t, f.fetchReadError(), "delay %s", delay)
	}
}

func TestRestartedArchivistBecomesReadyAfterADelayedTransfer(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1})
	require.NoError(t, err)
	f, source, restarted := auditFixture{cluster, t}, cluster.Servers[0], cluster.Servers[1]
	source.Call(func() { source.Node.Directory.RecordAudit(audit.Entry{Target: "north"}) })
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, restarted).End()
	var cursor uint64
	acceptTransfer := func(transfer audit.Transfer) {
		restarted.Call(func() {
			restarted.Node.Audit.Archive.AcceptTransfer(transfer, func(stored uint64, _ error) { cursor = stored })
		})
		f.RunFor(100 * time.Microsecond)
	}
	for deadline := f.Now() + 10*time.Second; cursor == 0; {
		require.Less(t, f.Now(), deadline)
		acceptTransfer(audit.Transfer{Source: source.ID})
	}
	acceptTransfer(audit.Transfer{Source: source.ID, Through: cursor - 1})
	assert.True(t, f.WaitUntil(restarted.Node.IsReady, 5*time.Second))
}
