package operations_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
)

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
