package operations_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/testing/clustertest"
)

func TestImportThroughTheAPIKeepsARemoval(t *testing.T) {
	t.Parallel()
	operator := clustertest.Start(t, localcluster.Config{}).Servers()[0].Admin
	changeGroups(t, operator, directory.GroupChange{Name: "north", Members: directory.NewMembers("ann", "bob")})
	status, err := operator.GetStatus(newContext(t))
	require.NoError(t, err)
	rangeID := wire.GroupID("north").Range(status.RangeCount)
	snapshot, err := operator.ExportRange(newContext(t), rangeID)
	require.NoError(t, err)
	changeGroups(t, operator, directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	require.NoError(t, operator.ImportRange(newContext(t), rangeID, snapshot))
	assert.Equal(t, []string{"north ann false 3"}, listMembers(t, operator))
}

func TestDelayedImportIsRefusedAfterALaterAttempt(t *testing.T) {
	t.Parallel()
	operator := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0].Admin
	snapshot, err := operator.ExportRange(newContext(t), 0)
	require.NoError(t, err)
	require.NoError(t, operator.ImportRange(newContext(t), 0, snapshot))
	err = operator.Call(httpapi.WithBaseGeneration(newContext(t), 0), http.MethodPut, "/v1/ranges/0/snapshot", snapshot, nil)
	require.Equal(t, http.StatusConflict, httpapi.GetStatus(err))
}

func TestRangesThatRestartedEmptyAreRestoredWithoutOverwrite(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 6})
	waitForStatus(t, cluster, isSettled)
	operator := cluster.Servers()[0].Admin
	var groups []directory.GroupChange
	var members []directory.MemberSpec
	for letter := 'a'; letter <= 'z'; letter++ {
		_, err := operator.ChangeHandset(newContext(t), directory.HandsetChange{Name: "truck-" + string(letter)})
		require.NoError(t, err)
		members = append(members, directory.MemberSpec{Name: "truck-" + string(letter)})
		groups = append(groups, directory.GroupChange{Name: "group-" + string(letter), Members: slices.Clone(members)})
	}
	changeGroups(t, operator, groups...)
	expected, saved := listMembers(t, operator), saveBackup(t, operator)
	status, err := operator.GetStatus(newContext(t))
	require.NoError(t, err)
	// The lost range has a member of most groups.
	probe := "probe"
	for index := 0; wire.GroupID(probe).Range(status.RangeCount) != wire.HandsetID("truck-a").Range(status.RangeCount); index++ {
		probe = fmt.Sprint("probe-", index)
	}
	changeGroups(t, operator, directory.GroupChange{Name: probe})
	tree, err := operator.ShowGroupTree(newContext(t), probe)
	require.NoError(t, err)
	for _, voter := range tree.Range.Voters {
		cluster.GetServer(voter).Kill()
	}

	operator = cluster.ListRunningServers()[0].Admin
	var options backup.RestoreOptions
	for _, recovered := range recoverRanges(t, operator).Ranges {
		if recovered.Survivor == "" {
			options.Ranges = append(options.Ranges, recovered.ID)
		}
	}
	waitUntil(t, "the lost record has memberships again", func() bool {
		record, err := operator.GetHandset(t.Context(), "truck-a")
		return err == nil && len(record.Groups) > 0
	})
	report, err := saved.Restore(newContext(t), operator, options)
	require.NoError(t, err)
	assert.Empty(t, report)
	assert.Equal(t, expected, listMembers(t, operator))
	record, err := operator.GetHandset(newContext(t), "truck-a")
	require.NoError(t, err)
	assert.Len(t, record.Groups, len(groups))
}

func TestRestoreOfOneRangeAddsNoAlarmAndOnlyRangeZeroTheAuditLog(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0].Admin
	require.NoError(t, source.ImportAlarms(newContext(t), []byte(`[{"handset": "truck-9", "id": "1", "sequence": 1}]`)))
	entry := fmt.Appendf(nil, `[{"time": %q, "actor": "dana", "action": "recording.get"}]`, time.Now().Format(time.RFC3339))
	require.NoError(t, source.ImportAudit(newContext(t), entry))
	saved := saveBackup(t, source)
	require.Equal(t, 1, saved.AlarmCount)
	target := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0].Admin
	for expectedEntryCount, rangeID := range []wire.RangeID{1, 0} {
		_, err := saved.Restore(newContext(t), target, backup.RestoreOptions{Overwrites: true, Ranges: []wire.RangeID{rangeID}})
		require.NoError(t, err)
		alarms, err := target.ListAlarms(newContext(t), true)
		require.NoError(t, err)
		assert.Empty(t, alarms)
		entries, err := target.ListAudit(newContext(t), audit.Filter{Actor: "dana"})
		require.NoError(t, err)
		assert.Len(t, entries, expectedEntryCount)
	}
}
