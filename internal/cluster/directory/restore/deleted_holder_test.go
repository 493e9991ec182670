package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

func TestRestoredNameHasAtMostThePrivilegesOfItsLastDeletedHolder(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		s := directorytest.StartSimulation(t, 1, 0)
		name, expiresAt := directorytest.NameInRange("unit", directorytest.GetGroupRange("north")), s.WallClock().Add(time.Hour)
		deletion := directory.HandsetChange{Mode: directory.ModeDelete, Name: name}
		restoreEmpty := backUpForRestore(s, "north", true)
		s.EnrollHandset(name, "operator")
		restore := backUpForRestore(s, "north", true)
		if isReused {
			require.NoError(t, s.ChangeHandsets(deletion))
		}
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: name, Role: "crew", ExpiresAt: &expiresAt}))
		require.NoError(t, s.ChangeHandsets(deletion))
		if isReused {
			restoreEmpty()
		}
		restore()
		info, err := s.FetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, expiresAt.UnixMilli(), info.ExpiresAt.UnixMilli())
		assert.Equal(t, identity.RoleCrew, s.EnrollHandset(name, "").Role)

		require.NoError(t, s.ChangeHandsets(deletion))
		restoreEmpty()
		assert.Equal(t, identity.RoleDispatcher, s.EnrollHandset(name, "dispatcher").Role)
		info, err = s.FetchHandset(name)
		require.NoError(t, err)
		assert.Zero(t, info.ExpiresAt, "a new holder inherits nothing")
	}
}

func TestDeletionIsKnownAfterItsRangeIsLostAndRestoredFromAnEarlierBackup(t *testing.T) {
	const rangeID = 17
	s := directorytest.StartSimulation(t, 1, 0)
	reused, kept := directorytest.NameInRange("reused", rangeID), directorytest.NameInRange("kept", rangeID)
	backup := s.ExportRange(rangeID)
	s.EnrollHandset(reused, "dispatcher")
	s.EnrollHandset(kept, "dispatcher")
	calledAt := s.WallClock()
	fetchDeletionTime := func(name string) (time.Time, error) {
		return directorytest.CallNode(s, func(n *node.Node, done func(time.Time, error)) {
			n.Directory.FetchDeletionTime(name, calledAt, done)
		})
	}
	s.RunFor(10 * time.Second)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: reused}))
	deletedAt := s.WallClock()
	s.RunFor(10 * time.Second)
	s.EnrollHandset(reused, "dispatcher")
	checkDeletions := func(stage string) {
		actual, err := fetchDeletionTime(reused)
		require.NoError(t, err, stage)
		assert.WithinDuration(t, deletedAt, actual, time.Second, stage)
		actual, err = fetchDeletionTime(kept)
		require.NoError(t, err, stage)
		assert.False(t, actual.After(calledAt), stage)
	}
	checkDeletions("before the loss")
	s.RunFor(10 * time.Second)
	eraseRange(s, rangeID)
	checkDeletions("before the restore")
	require.NoError(t, importCorrected(s, rangeID, backup, restore.Import{IsHistoryComplete: true}))
	requireRepaired(s)
	checkDeletions("after the restore")

	for _, server := range s.Servers {
		server.Call(func() {
			server.Node.Directory.SetAuditReader(func(_ audit.Filter, done func(audit.Page, error)) {
				done(audit.Page{}, assert.AnError)
			})
		})
	}
	_, err := fetchDeletionTime(reused)
	assert.ErrorIs(t, err, assert.AnError, "an incomplete audit log does not exclude a deletion")
}

func TestLostRangeExcludesNoDeletionBeforeTheAuditRetention(t *testing.T) {
	const rangeID = 17
	s := directorytest.StartSimulation(t, 1, 0)
	name := directorytest.NameInRange("dana", rangeID)
	s.EnrollHandset(name, "dispatcher")
	calledAt := s.WallClock().Add(-2 * audit.DefaultRetention)
	fetchDeletionTime := func() time.Time {
		deletedAt, err := directorytest.CallNode(s, func(n *node.Node, done func(time.Time, error)) {
			n.Directory.FetchDeletionTime(name, calledAt, done)
		})
		require.NoError(t, err)
		return deletedAt
	}
	assert.False(t, fetchDeletionTime().After(calledAt), "an intact record excludes a deletion")
	eraseRange(s, rangeID)
	assert.WithinDuration(t, s.WallClock().Add(-audit.DefaultRetention), fetchDeletionTime(), time.Minute)
}
