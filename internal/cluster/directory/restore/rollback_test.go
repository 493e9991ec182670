package restore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func fetchMemberNames(s *directorytest.Simulation, group string) (names []string) {
	for _, member := range s.FetchMembers(group) {
		names = append(names, member.Name)
	}
	return names
}

// fetchRecordGroups returns nil for a handset that is not listed.
func fetchRecordGroups(s *directorytest.Simulation, handset string) []string {
	info, _ := s.FetchHandset(handset)
	return info.Groups
}

func requireRepaired(s *directorytest.Simulation) {
	s.T.Helper()
	s.RunFor(5 * time.Second)
	repairs, err := directorytest.CallNode(s, func(n *node.Node, done func([]restore.RepairStatus, error)) { n.Directory.ListRepairs(done) })
	require.NoError(s.T, err)
	require.NotEmpty(s.T, repairs)
	for _, repair := range repairs {
		require.True(s.T, repair.IsRepaired, "range %d", repair.Range)
	}
}

// findIndependentRange returns a range that keeps a replica if all replicas of lostID are lost.
func findIndependentRange(s *directorytest.Simulation, lostID wire.RangeID) wire.RangeID {
	lost, _ := s.ListVoters(lostID)
	for rangeID := range wire.RangeID(directorytest.SimulatedRangeCount) {
		replicas, _ := s.ListVoters(rangeID)
		if !slices.ContainsFunc(replicas, func(server *sim.Server) bool { return slices.Contains(lost, server) }) {
			return rangeID
		}
	}
	require.FailNow(s.T, "every range shares a replica with the lost one")
	return 0
}

func nameGroupInRange(prefix string, rangeID wire.RangeID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, "-", index); directorytest.GetGroupRange(name) == rangeID {
			return name
		}
	}
}

// Only the group's range is recovered, as by an interrupted `recover` or one request to the API.
func TestRangeRepeatsRemovalsThatItsSurvivorLacks(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann", "bob", "cy")...)
	replicas, _ := s.ListVoters(directorytest.GetGroupRange("north"))
	outage := s.InjectServerFault(sim.ActionDisconnect, replicas[0])
	s.RunFor(2 * time.Second)
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(replicas, server) })
	s.ChangeGroups(directory.GroupChange{
		Name: "north", RemovedMembers: []string{"bob"}, Members: []directory.MemberSpec{{Name: "cy", ReceiveOnly: true}},
	})
	s.InjectServerFault(workload.ActionKill, replicas[1:]...)
	outage.End()
	s.RunFor(5 * time.Second)
	isRecovered := false
	others[0].Call(func() {
		others[0].Node.Host.ForceRecovery(directorytest.GetGroupRange("north"), false, func(_ replica.RecoveryReport, err error) {
			isRecovered = assert.NoError(t, err)
		})
	})
	require.True(t, s.RunUntil(func() bool { return isRecovered }, time.Minute))
	s.RunFor(3 * time.Second) // The first grant waits 4 s.
	ann := directory.MemberSpec{Name: "ann", MaxPriority: 3}
	require.Equal(t, []directory.MemberSpec{ann, {Name: "cy", ReceiveOnly: true, MaxPriority: 3}}, s.FetchMembers("north"))

	// The repair continues while other ranges have no majority, and must not undo later changes.
	s.PutGroup("north", directory.NewMembers("bob", "cy")...)
	s.RunFor(30 * time.Second)
	assert.Equal(t, []directory.MemberSpec{ann, {Name: "bob", MaxPriority: 3}, {Name: "cy", MaxPriority: 3}}, s.FetchMembers("north"))
}

func TestRecordsFollowTheirRestoredGroup(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	otherRange := findIndependentRange(s, directorytest.GetGroupRange("north"))
	muted, added := directorytest.NameInRange("muted", otherRange), directorytest.NameInRange("added", otherRange)
	s.PutGroup("north", directory.MemberSpec{Name: muted, ReceiveOnly: true})
	restoreRange := s.BackUpRanges()
	s.PutGroup("north", directory.NewMembers(muted, added)...)
	restoreLater := s.BackUpRanges()
	restoreRange(directorytest.GetGroupRange("north"))
	s.RunFor(5 * time.Second)
	assert.Empty(t, fetchRecordGroups(s, added))
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	assert.Equal(t, map[string]bool{muted: true}, s.FetchStormRestrictions())

	// The end of a membership by a restore is no removal that the next restore must keep.
	restoreLater(directorytest.GetGroupRange("north"))
	requireRepaired(s)
	assert.Equal(t, []string{added, muted}, fetchMemberNames(s, "north"))
	assert.Contains(t, fetchRecordGroups(s, added), "north")
}

func TestRestoredRecordLiftsNoRestrictionInAnIncident(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	const handsetRange = 17
	limited, removed := directorytest.NameInRange("limited", handsetRange), directorytest.NameInRange("removed", handsetRange)
	require.NotContains(t, []wire.RangeID{directorytest.GetGroupRange("north"), directorytest.GetGroupRange("storm")}, wire.RangeID(handsetRange))
	s.PutGroup("north", directory.NewMembers(limited, removed)...)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	s.RunFor(time.Second)
	restoreRange := s.BackUpRanges()
	s.ChangeGroups(directory.GroupChange{
		Name: "north", RemovedMembers: []string{removed}, Members: []directory.MemberSpec{{Name: limited, MaxPriority: 1}},
	})
	version := s.FetchVersion("storm")
	restoreRange(handsetRange)
	s.PutGroup("training", directory.NewMembers(limited, removed)...)
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{{Name: limited, MaxPriority: 1}}, s.FetchMembers("storm"))
	assert.Equal(t, version, s.FetchVersion("storm"), "the incident changed temporarily")
	assert.Equal(t, []string{"training"}, fetchRecordGroups(s, removed))
}

func TestIncidentKeepsItsMembersWhileTheirRangeAwaitsItsRestore(t *testing.T) {
	const lostRange = 17
	s := directorytest.StartSimulation(t, 1, 0)
	keptRange := findIndependentRange(s, lostRange)
	tagged, grouped := directorytest.NameInRange("tagged", lostRange), directorytest.NameInRange("grouped", keptRange)
	incident, keptGroup, lostGroup := nameGroupInRange("storm", keptRange), nameGroupInRange("kept", keptRange), nameGroupInRange("lost", lostRange)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: tagged, Tags: []string{"line"}}))
	s.PutGroup(keptGroup, directory.NewMembers(tagged)...)
	s.PutGroup(lostGroup, directory.NewMembers(grouped)...)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: incident, Groups: []string{lostGroup}, Tags: []string{"line"}}))
	s.RunFor(time.Second)
	restoreRange, version := s.BackUpRanges(), s.FetchVersion(incident)

	emptyRanges := loseRange(s, lostRange)
	requireRepaired(s)
	assert.Equal(t, []string{keptGroup, incident}, fetchRecordGroups(s, tagged))
	assert.Equal(t, []string{incident}, fetchRecordGroups(s, grouped))
	for _, rangeID := range emptyRanges {
		restoreRange(rangeID)
	}
	requireRepaired(s)
	assert.Equal(t, []string{grouped, tagged}, fetchMemberNames(s, incident))
	assert.Equal(t, version, s.FetchVersion(incident), "the incident changed temporarily")
	assert.Equal(t, []string{lostGroup, incident}, fetchRecordGroups(s, grouped))
}

func TestMemberReturnsToAnIncidentAfterARestore(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		restoreCorrected, restoreRange := s.BackUpGroup("storm"), s.BackUpRanges()
		s.ChangeGroups(directory.GroupChange{
			Name: "north", RemovedMembers: []string{"ann"}, Members: []directory.MemberSpec{{Name: "bob", ReceiveOnly: true}},
		}, directory.GroupChange{Name: "storm", RemovedMembers: []string{"cy"}})
		for range 2 {
			if isCorrectedBeforeImport {
				restoreCorrected(true)
			} else {
				restoreRange(directorytest.GetGroupRange("storm"))
			}
			require.Equal(t, map[string]bool{"bob": true}, s.FetchStormRestrictions())
		}
		s.PutGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		assert.Equal(t, map[string]bool{"ann": false, "bob": false}, s.FetchStormRestrictions())
	}
}

func TestHandsetWhoseRecordWasLostStaysListed(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	lostRange := findIndependentRange(s, 0)
	restoreRange := s.BackUpRanges()
	operator, deleted := s.EnrollHandset(directorytest.NameInRange("bob", lostRange), "operator"), s.EnrollHandset(directorytest.NameInRange("cy", lostRange), "operator")
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: deleted.Name}))
	s.RunFor(time.Second)
	loseRange(s, lostRange)
	for _, expectedError := range []string{"awaits its restore", "does not exist"} {
		requireRepaired(s)
		info, err := s.FetchHandset(operator.Name)
		require.NoError(t, err)
		assert.Equal(t, []any{"operator", directory.StateEnrolled}, []any{info.Role, info.State})
		_, err = s.FetchHandset(deleted.Name)
		assert.ErrorContains(t, err, expectedError)
		restoreRange(lostRange)
	}
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: operator.Name}))
	s.RequireRevoked(operator.Name, time.Second)
}

func TestRemovedMemberIsNeverEntitledAfterARollback(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	restoreRange := s.BackUpRanges()
	s.RemoveGroupMember("north", "bob")
	version := s.FetchVersion("north")
	restoreRange(directorytest.GetGroupRange("north"))
	access, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID("north"), []wire.ID{wire.HandsetID("bob")}, done)
	})
	assert.False(t, err == nil && access.Entitlements[0].Contains(version))
	s.RunFor(time.Second)
	assert.Equal(t, []string{"ann"}, s.ListEntitled("north", version))
}

func TestRestoreKeepsTheRemovalOfAMemberThatTheBackupLacks(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.RemoveGroupMember("north", "ann")
	restore := s.BackUpGroup("storm")
	s.PutGroup("north", directory.NewMembers("ann")...)
	require.Contains(t, s.FetchStormRestrictions(), "ann")
	s.RemoveGroupMember("storm", "ann")
	restore(true)
	s.PutGroup("south", directory.NewMembers("ann")...)
	assert.NotContains(t, s.FetchStormRestrictions(), "ann")
}

func TestIncidentFollowsARecordThatWasRestoredBehindItsSource(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	name := directorytest.NameInRange("ann", directorytest.GetGroupRange("north"))
	s.PutGroup("north")
	s.PutGroup("south", directory.NewMembers(name)...)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north", "south"}}))
	s.RunFor(time.Second)
	restoreRange := s.BackUpRanges()
	s.PutGroup("north", directory.NewMembers(name)...)
	s.RemoveGroupMember("south", name)
	require.Contains(t, s.FetchStormRestrictions(), name)
	restoreRange(directorytest.GetGroupRange("north"))
	assert.Empty(t, s.FetchStormRestrictions())
}

// importHandsets fills the audit log, so that a pass reads it for seconds.
func importHandsets(s *directorytest.Simulation) {
	var imported []directory.HandsetChange
	for index := range 15_000 {
		imported = append(imported, directory.HandsetChange{Name: fmt.Sprint("truck-", index)})
	}
	require.NoError(s.T, s.ChangeHandsets(imported...))
}

// waitForRecordingAccess returns the access of ann and bob to the recordings of north.
func waitForRecordingAccess(s *directorytest.Simulation) directory.RecordingAccess {
	for ; ; s.RunFor(10 * time.Millisecond) {
		access, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
			n.Directory.FetchAccessHistory(wire.GroupID("north"), []wire.ID{wire.HandsetID("ann"), wire.HandsetID("bob")}, done)
		})
		if err == nil {
			return access
		}
	}
}

func TestRecordingsOfARecoveredGroupDoNotWaitForTheAuditEntriesOfAnImport(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	importHandsets(s)
	rangeID := directorytest.GetGroupRange("north")
	replicas, _ := s.ListVoters(rangeID)
	outage := s.InjectServerFault(sim.ActionDisconnect, replicas[0])
	s.RunFor(2 * time.Second)
	s.RemoveGroupMember("north", "bob")
	version := s.FetchVersion("north")
	s.RunFor(3 * time.Second)
	s.InjectServerFault(workload.ActionKill, replicas[1:]...)
	outage.End()
	s.RunFor(5 * time.Second)
	_, err := directorytest.CallNode(s, func(n *node.Node, done func(replica.RecoveryReport, error)) {
		n.Host.ForceRecovery(rangeID, false, done)
	})
	require.NoError(t, err)

	access := waitForRecordingAccess(s)
	assert.True(t, access.Entitlements[0].Contains(version))
	assert.False(t, access.Entitlements[1].Contains(version))
	assert.Zero(t, replicas[0].Node.Directory.Shards[rangeID].CorrectedGeneration, "the whole pass is still reading")
}

func TestRecordingsDoNotWaitWhileTheLeaderRunsItsMaximumOfPasses(t *testing.T) {
	const maxConcurrentPasses = 4
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	rangeID, version := directorytest.GetGroupRange("north"), s.FetchVersion("north")
	snapshot := s.ExportRange(rangeID)
	importHandsets(s)
	for range maxConcurrentPasses + 1 {
		s.ImportRange(rangeID, snapshot)
		s.RunFor(150 * time.Millisecond)
	}
	startTime := s.Now()
	assert.True(t, waitForRecordingAccess(s).Entitlements[0].Contains(version))
	assert.Less(t, s.Now()-startTime, time.Second)
}
