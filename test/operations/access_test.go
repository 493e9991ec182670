package operations_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

func saveBackup(t *testing.T, operator *admin.Client) *backup.Backup {
	var content bytes.Buffer
	_, err := backup.Write(newContext(t), operator, &content)
	require.NoError(t, err)
	saved, err := backup.Open(bytes.NewReader(content.Bytes()), int64(content.Len()))
	require.NoError(t, err)
	return saved
}

func changeGroups(t *testing.T, operator *admin.Client, changes ...directory.GroupChange) {
	t.Helper()
	for _, change := range changes {
		require.NoError(t, operator.ChangeGroup(newContext(t), change))
	}
}

// listMembers returns the members of every group, each with its permissions.
func listMembers(t *testing.T, operator *admin.Client) (members []string) {
	groups, err := operator.ListGroupsWithMembers(newContext(t))
	require.NoError(t, err)
	for _, group := range groups {
		for _, member := range group.Members {
			members = append(members, fmt.Sprint(group.Name, " ", member.Name, " ", member.ReceiveOnly, " ", member.MaxPriority))
		}
	}
	return members
}

func recoverRanges(t *testing.T, operator *admin.Client) admin.Recovery {
	plan, err := operator.PlanRecovery(newContext(t))
	require.NoError(t, err)
	recovery, err := operator.ApplyRecovery(newContext(t), plan, plan.Lost)
	require.NoError(t, err)
	require.Empty(t, recovery.UnreadSources)
	return recovery
}

func TestRestoreKeepsAccessEnded(t *testing.T) {
	t.Parallel()
	operator := clustertest.Start(t, localcluster.Config{}).Servers()[0].Admin
	crew := directory.NewMembers("ann", "bob")
	changeGroups(t, operator,
		directory.GroupChange{Name: "north", Members: directory.NewMembers("kept", "limited", "muted", "removed", "returned")},
		directory.GroupChange{Name: "deleted", Members: crew},
		directory.GroupChange{Name: "recreated", Members: crew},
		directory.GroupChange{Name: "storm", Members: crew, IsIncident: true})
	waitUntil(t, "the records have the memberships", func() bool {
		handsets, err := operator.ListHandsets(t.Context())
		return err == nil && len(handsets) == 7 && len(handsets[0].Groups)+len(handsets[1].Groups) == 6
	})
	saved := saveBackup(t, operator)
	changeGroups(t, operator,
		directory.GroupChange{Name: "north", RemovedMembers: []string{"removed", "returned"}, Members: []directory.MemberSpec{
			{Name: "limited", MaxPriority: 1}, {Name: "muted", ReceiveOnly: true}, {Name: "new"},
		}},
		directory.GroupChange{Name: "north", Members: directory.NewMembers("returned")},
		directory.GroupChange{Name: "deleted", RemovedMembers: []string{"bob"}},
		directory.GroupChange{Name: "deleted", Mode: directory.ModeDelete},
		directory.GroupChange{Name: "recreated", Mode: directory.ModeDelete},
		directory.GroupChange{Name: "recreated", Members: crew[1:]})
	require.NoError(t, operator.CloseIncident(newContext(t), "storm"))

	for range 2 {
		report, err := saved.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
		require.NoError(t, err)
		assert.Equal(t, []string{
			"deleted ann false 3", "north kept false 3", "north limited false 1", "north muted true 3", "north returned false 3",
			"recreated bob false 3",
		}, listMembers(t, operator))
		for handset, expected := range map[string][]string{"ann": {"deleted"}, "bob": {"recreated"}} {
			record, err := operator.GetHandset(newContext(t), handset)
			require.NoError(t, err)
			assert.Equal(t, expected, record.Groups, handset)
		}
		require.Len(t, report.Corrections, 4)
		assert.Equal(t, restore.AccessCorrection{Group: "deleted", Removed: []string{"bob"}, IsUndeleted: true}, report.Corrections[0])
	}
}

func TestRemovedMemberHearsNothingOfBurstDuringRestore(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	operator := cluster.Servers()[0].Admin
	saved := saveBackup(t, operator)
	talker, removed := connectHandset(t, cluster, "talker"), connectHandset(t, cluster, "listener")
	changeGroups(t, operator, directory.GroupChange{Name: groupName, RemovedMembers: []string{"listener"}})
	removed.waitForEvent(0, client.EventJoinRefused)
	removed.runLocked(func() { removed.events = nil })
	grant := talker.requestFloor(client.PriorityNormal)
	require.Equal(t, client.EventGranted, grant.Type)
	var isRestored atomic.Bool
	go func() {
		for ticker := time.NewTicker(client.FrameDuration); !isRestored.Load(); <-ticker.C {
			_ = talker.SendFrame(groupName, []byte{1}) // The restore ends the hold.
		}
	}()
	_, err := saved.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
	talker.waitForEvent(grant.Request, client.EventFloorEnded)
	isRestored.Store(true)
	require.NoError(t, err)
	removed.runLocked(func() {
		assert.Empty(t, removed.sequences)
		assert.False(t, slices.ContainsFunc(removed.events, func(event client.Event) bool { return event.Type == client.EventJoined }))
	})
}

func TestRecoveryFromStaleReplicaKeepsRemoval(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{ServerCount: 6})
	waitForStatus(t, cluster, isSettled)
	group, err := cluster.Servers()[0].Admin.ShowGroupTree(newContext(t), groupName)
	require.NoError(t, err)
	isOutsider := func(server *localcluster.Server) bool { return !slices.Contains(group.Range.Voters, server.Name) }
	operator := cluster.Servers()[slices.IndexFunc(cluster.Servers(), isOutsider)].Admin
	handset := defineMemberOutside(t, operator, group.Range.Voters)
	stale := cluster.GetServer(group.Range.Voters[0])
	require.NoError(t, stale.Stop(newContext(t)))
	changeGroups(t, operator, directory.GroupChange{Name: groupName, RemovedMembers: []string{handset}})
	waitUntilRemovalIsRecorded(t, operator, handset, groupName)
	for _, name := range group.Range.Voters[1:] {
		cluster.GetServer(name).Kill()
	}
	require.NoError(t, stale.Start())
	waitUntil(t, "the stale replica is a survivor", func() bool {
		plan, err := operator.PlanRecovery(newContext(t))
		return err == nil && len(plan.Lost) == 2
	})

	recovery := recoverRanges(t, operator)
	assert.Equal(t, []restore.AccessCorrection{{Group: groupName, Removed: []string{handset}}}, recovery.Corrections)
	assert.Len(t, listMembers(t, operator), 2)
}

// The group shares its replicas with range 0, so their loss takes the audit log too.
func TestRestoreKeepsRemovalThatOnlyTheHandsetsRecordKnows(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{ServerCount: 6})
	status := waitForStatus(t, cluster, isSettled)
	name := groupName
	for index := 0; wire.GroupID(name).Range(status.RangeCount) != 0; index++ {
		name = fmt.Sprint("group-", index)
	}
	operator := cluster.Servers()[0].Admin
	changeGroups(t, operator, directory.GroupChange{Name: name})
	group, err := operator.ShowGroupTree(newContext(t), name)
	require.NoError(t, err)
	handset := defineMemberOutside(t, operator, group.Range.Voters)
	changeGroups(t, operator, directory.GroupChange{Name: name, Members: directory.NewMembers(handset)})
	saved := saveBackup(t, operator)
	changeGroups(t, operator, directory.GroupChange{Name: name, RemovedMembers: []string{handset}})
	waitUntilRemovalIsRecorded(t, operator, handset, name)
	for _, voter := range group.Range.Voters {
		cluster.GetServer(voter).Kill()
	}

	operator = cluster.ListRunningServers()[0].Admin
	recoverRanges(t, operator)
	report, err := saved.Restore(newContext(t), operator, backup.RestoreOptions{Ranges: []wire.RangeID{0}})
	require.NoError(t, err)
	assert.Equal(t, []restore.AccessCorrection{{Group: name, Removed: []string{handset}}}, report.Corrections)
}

// defineMemberOutside adds a handset to the group, whose record has at most one replica among voters.
func defineMemberOutside(t *testing.T, operator *admin.Client, voters []string) string {
	status, err := operator.GetStatus(newContext(t))
	require.NoError(t, err)
	// A group's status names the voters of its range.
	namesByRange := map[wire.RangeID]string{}
	for index := range 20 * status.RangeCount {
		namesByRange[wire.GroupID(fmt.Sprint("probe-", index)).Range(status.RangeCount)] = fmt.Sprint("probe-", index)
	}
	for index := 0; ; index++ {
		handset := fmt.Sprint("truck-", index)
		probe := namesByRange[wire.HandsetID(handset).Range(status.RangeCount)]
		changeGroups(t, operator, directory.GroupChange{Name: probe})
		group, err := operator.ShowGroupTree(newContext(t), probe)
		require.NoError(t, err)
		if len(slices.DeleteFunc(group.Range.Voters, func(voter string) bool { return !slices.Contains(voters, voter) })) <= 1 {
			_, err = operator.ChangeHandset(newContext(t), directory.HandsetChange{Name: handset})
			require.NoError(t, err)
			require.NoError(t, operator.ChangeGroup(newContext(t), directory.GroupChange{
				Mode: directory.ModeUpdate, Name: groupName, Members: directory.NewMembers(handset),
			}))
			return handset
		}
	}
}

func waitUntilRemovalIsRecorded(t *testing.T, operator *admin.Client, handset, group string) {
	waitUntil(t, "the handset's record has the removal", func() bool {
		record, err := operator.GetHandset(t.Context(), handset)
		return err == nil && record.FormerGroups[group] != 0
	})
}
