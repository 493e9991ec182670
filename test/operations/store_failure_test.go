package operations_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

func TestAuditEntriesSurviveARestartOfServersWhoseAuditStoresHaveFailed(t *testing.T) {
	requireAuditEntryAfterFailedStores(t, audit.Filter{Target: "truck-9"}, "alarm.acknowledge", "audit")
}

func TestAuditLogMarksTheEntriesThatARestartLosesWhileBothStoresHaveFailed(t *testing.T) {
	requireAuditEntryAfterFailedStores(t, audit.Filter{}, "audit.gap", "audit", "audit-overflow")
}

// requireAuditEntryAfterFailedStores acknowledges an alarm while stores have failed on all servers, and then restarts those.
func requireAuditEntryAfterFailedStores(t *testing.T, filter audit.Filter, expectedAction string, stores ...string) {
	cluster, ctx := startClusterWithGroup(t, localcluster.Config{}), newContext(t)
	restartServers := func(prepareStore func(path string)) {
		for _, server := range cluster.Servers() {
			require.NoError(t, server.Stop(ctx))
		}
		for _, server := range cluster.Servers() {
			for _, store := range stores {
				path := filepath.Join(server.DataDirectory, store)
				require.NoError(t, os.RemoveAll(path))
				prepareStore(path)
			}
			require.NoError(t, server.Start())
		}
		for _, server := range cluster.Servers() {
			require.NoError(t, server.WaitUntilReady(ctx))
		}
	}
	restartServers(func(path string) { require.NoError(t, os.WriteFile(path, nil, 0o600)) })
	first := cluster.Servers()[0]
	alarms := []byte(`[{"handset": "truck-9", "id": "1", "sequence": 1}]`)
	_ = first.Admin.ImportAlarms(ctx, alarms) // The request's own audit entry may fail it.
	_, err := first.Admin.AcknowledgeAlarm(ctx, admin.AlarmReference{Handset: "truck-9", ID: "1", Sequence: 1})
	require.NoError(t, err)
	restartServers(func(string) {})
	waitUntil(t, "the audit log has "+expectedAction, func() bool {
		entries, _ := first.Admin.ListAudit(ctx, filter)
		return slices.ContainsFunc(entries, func(entry audit.Entry) bool { return entry.Action == expectedAction })
	})
}

func TestStatusNamesAFullRecordingStore(t *testing.T) {
	const petabyteInMB = 1 << 30
	cluster := startClusterWithGroup(t, localcluster.Config{Options: serverconfig.Options{RecordingMinFreeMB: petabyteInMB}})
	ctx, server := newContext(t), cluster.Servers()[0]
	waitUntil(t, "the status names the store", func() bool {
		status, err := server.Admin.GetServerStatus(ctx, server.Name)
		return err == nil && strings.Contains(status.StoreFaults["recordings"], "recording_min_free_mb")
	})
}

func TestServerReportsAndBypassesItsFailedStores(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	ctx, faulty, stores := newContext(t), cluster.Servers()[0], []string{"alarms", "audit", "recordings"}
	require.NoError(t, faulty.Stop(ctx))
	require.NoError(t, filepath.Walk(filepath.Join(faulty.DataDirectory, "recordings"), func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s is not private", path)
		return nil
	}))
	for _, store := range stores {
		path := filepath.Join(faulty.DataDirectory, store)
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.NoError(t, faulty.Start())
	require.NoError(t, faulty.WaitUntilReady(ctx))
	waitUntil(t, "the status has every fault", func() bool {
		status, err := faulty.Admin.GetServerStatus(ctx, faulty.Name)
		return err == nil && len(status.StoreFaults) == len(stores)
	})
	for _, store := range stores {
		require.Contains(t, fetchPage(t, faulty.URL+"/metrics", 200), `ringtalk_store_failed{store="`+store+`"} 1`)
	}

	require.NoError(t, faulty.Admin.ImportAlarms(ctx, []byte(`[{"handset": "truck-9", "id": "1", "sequence": 1}]`)))
	acknowledged, err := faulty.Admin.AcknowledgeAlarm(ctx, admin.AlarmReference{Handset: "truck-9", ID: "1", Sequence: 1})
	require.NoError(t, err)
	require.Equal(t, alarm.StateAcknowledged, acknowledged.State)
	require.NoError(t, faulty.Admin.CancelDrain(ctx, faulty.Name))
	waitUntil(t, "the other servers have an entry that only the faulty one recorded", func() bool {
		entries, err := cluster.Servers()[1].Admin.ListAudit(ctx, audit.Filter{Target: faulty.Name, Limit: 1})
		return err == nil && len(entries) == 1
	})
}
