package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// fetchAuditActions returns the action of each entry that a query through server lists.
func (f *fixture) fetchAuditActions(server *sim.Server) (actions []string, err error) {
	page, err := awaitCall(f, server.Call, func(done func(audit.Page, error)) {
		server.Node.Audit.FetchPage(audit.Filter{Limit: 100}, done)
	})
	for _, entry := range page.Entries {
		actions = append(actions, entry.Action)
	}
	return actions, err
}

func TestStaleArchivistDoesNotReturnItsLogAsComplete(t *testing.T) {
	f := startCluster(t, 3)
	stale, current := f.Servers[0], f.Servers[1]
	outage := f.InjectServerFault(workload.ActionIsolate, stale)
	current.Call(func() { current.Node.Directory.RecordAudit(audit.Entry{Action: "recording.fetch"}) })
	f.RunFor(5 * time.Second)
	actions, err := f.fetchAuditActions(current)
	require.NoError(t, err)
	require.Contains(t, actions, "recording.fetch")
	f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
	f.RunFor(time.Second)
	outage.End()
	f.RunFor(5 * time.Second)
	_, err = f.fetchAuditActions(stale)
	assert.ErrorIs(t, err, majority.ErrPartialView)
}

func TestArchivistThatLostItsDiskDoesNotCountTowardsACompleteRead(t *testing.T) {
	f := startCluster(t, 3)
	stale, wiped, current := f.Servers[0], f.Servers[1], f.Servers[2]
	current.AuditDisk = storage.NewMemoryDisk()
	f.InjectServerFault(workload.ActionKill, current).End()
	f.waitUntilReady(current)
	isolation := f.InjectServerFault(workload.ActionIsolate, stale)
	current.Call(func() { current.Node.Directory.RecordAudit(audit.Entry{Action: "recording.fetch"}) })
	f.RunFor(5 * time.Second)
	crash := f.InjectServerFault(workload.ActionKill, current)
	wiped.AuditDisk = storage.NewMemoryDisk()
	for _, action := range []workload.Action{workload.ActionWipe, workload.ActionKill} {
		f.InjectServerFault(action, wiped).End()
		isolation.End()
		f.RunFor(10 * time.Second)
		actions, err := f.fetchAuditActions(stale)
		require.NotContains(t, actions, "recording.fetch")
		require.ErrorIs(t, err, majority.ErrPartialView, "after the action %s", action)
	}

	crash.End()
	f.RunFor(15 * time.Second)
	f.InjectServerFault(workload.ActionKill, current)
	f.InjectServerFault(workload.ActionKill, wiped).End()
	f.RunFor(5 * time.Second)
	actions, err := f.fetchAuditActions(stale)
	require.NoError(t, err)
	assert.Contains(t, actions, "recording.fetch")
}

func TestCommittedAuditEntrySurvivesTheLossOfItsServer(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			server, isDone := f.Servers[index], false
			server.Call(func() {
				server.Node.Directory.CommitAudit(audit.Entry{Action: "recording.fetch"}, func(err error) { isDone = err == nil })
			})
			require.True(t, f.RunUntil(func() bool { return isDone }, time.Second))
			f.InjectServerFault(workload.ActionWipe, server)
			f.RunFor(5 * time.Second)
			actions, err := f.fetchAuditActions(f.Servers[(index+1)%6])
			require.NoError(t, err)
			assert.Contains(t, actions, "recording.fetch", server.Name())
		})
	}
}

func TestIsolatedServerCommitsAnAuditEntryToItsOwnDisk(t *testing.T) {
	f := startCluster(t, 6)
	for _, server := range f.Servers {
		outage := f.InjectServerFault(workload.ActionIsolate, server)
		_, err := awaitCall(f, server.Call, func(done func(struct{}, error)) {
			server.Node.Directory.CommitAudit(audit.Entry{Action: server.Name()}, func(err error) { done(struct{}{}, err) })
		})
		require.NoError(t, err)
		outage.End()
		f.RunFor(10 * time.Second)
		actions, err := f.fetchAuditActions(server)
		require.NoError(t, err)
		assert.Contains(t, actions, server.Name())
	}
}

func TestAuditEntryOfAConfirmedAlarmSurvivesACrash(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: *defaultSeed, ServerCount: 3, SiteDelay: 2 * time.Millisecond})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(1, handset.RelayConfig{}))
	sender, isStored := f.members[0], false
	sender.OnEvent = func(event handset.Event) {
		isStored = isStored || event.Type == handset.EventAlarmChanged && event.Alarm.State == alarm.StateStored
	}
	for _, server := range f.Servers[1:] {
		f.CutAccess(server, f.members)
	}
	f.RunFor(5 * time.Second)
	sender.RaiseAlarm(f.group.Name)
	require.True(t, f.RunUntil(func() bool { return isStored }, 10*time.Second))
	f.InjectServerFault(workload.ActionKill, f.Servers[0]).EndAfter(time.Second)
	f.RunFor(30 * time.Second)
	require.Len(t, f.Servers[1].Node.Alarms.ListAlarms(true), 1)
	actions, err := f.fetchAuditActions(f.Servers[1])
	require.NoError(t, err)
	assert.Contains(t, actions, "alarm.raise")
}

// startWithAuditDisks returns a cluster whose audit archives survive restarts.
func startWithAuditDisks(t *testing.T, serverCount int) *fixture {
	f := startCluster(t, serverCount)
	for _, server := range f.Servers {
		server.AuditDisk = storage.NewMemoryDisk()
		f.InjectServerFault(workload.ActionKill, server).End()
		f.RunFor(10 * time.Second)
	}
	return f
}

func TestArchivistWithAnOldDiskDoesNotCountTowardsACompleteRead(t *testing.T) {
	for name, action := range map[string]workload.Action{"whole disk": workload.ActionRollback, "audit directory": workload.ActionKill} {
		t.Run(name, func(t *testing.T) {
			f := startWithAuditDisks(t, 3)
			stale, reverted, current := f.Servers[0], f.Servers[1], f.Servers[2]
			reverted.SaveDiskCopy()
			auditCopy := reverted.AuditDisk.Clone()
			isolation := f.InjectServerFault(workload.ActionIsolate, stale)
			current.Call(func() { current.Node.Directory.RecordAudit(audit.Entry{Action: "recording.fetch"}) })
			f.RunFor(5 * time.Second)
			crash := f.InjectServerFault(workload.ActionKill, current)
			reverted.AuditDisk = auditCopy
			for _, action := range []workload.Action{action, workload.ActionKill} {
				f.InjectServerFault(action, reverted).End()
				isolation.End()
				f.RunFor(10 * time.Second)
				actions, err := f.fetchAuditActions(stale)
				require.NotContains(t, actions, "recording.fetch")
				require.ErrorIs(t, err, majority.ErrPartialView)
			}
			crash.End()
			f.RunFor(15 * time.Second)
			f.InjectServerFault(workload.ActionKill, current)
			actions, err := f.fetchAuditActions(stale)
			require.NoError(t, err)
			assert.Contains(t, actions, "recording.fetch")
		})
	}
}

func TestAuditLogIsCompleteOnceEveryArchivistHasRebooted(t *testing.T) {
	f := startWithAuditDisks(t, 6)
	f.Servers[0].Call(func() { f.Servers[0].Node.Directory.RecordAudit(audit.Entry{Action: "recording.fetch"}) })
	f.RunFor(5 * time.Second)
	var archivists []*sim.Server
	for _, server := range f.Servers {
		isArchivist := server.Node.Host.GetRange(0) != nil
		if outage := f.InjectServerFault(sim.ActionPowerLoss, server); isArchivist {
			archivists = append(archivists, server)
			outage.EndAfter(time.Second)
		}
	}
	f.RunFor(20 * time.Second)
	f.InjectServerFault(workload.ActionKill, archivists[0])
	actions, err := f.fetchAuditActions(archivists[1])
	require.NoError(t, err)
	assert.Contains(t, actions, "recording.fetch")
}
