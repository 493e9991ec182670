package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func getGroupRange(name string) wire.RangeID { return wire.GroupID(name).Range(simulatedRangeCount) }

func (s *simulation) fetchMemberNames(group string) (names []string) {
	for _, member := range s.fetchMembers(group) {
		names = append(names, member.Name)
	}
	return names
}

// fetchRecordGroups returns nil for a handset that is not listed.
func (s *simulation) fetchRecordGroups(handset string) []string {
	info, _ := s.fetchHandset(handset)
	return info.Groups
}

func (s *simulation) requireRepaired() {
	s.t.Helper()
	s.RunFor(5 * time.Second)
	repairs, err := callNode(s, func(n *node.Node, done func([]directory.RepairStatus, error)) { n.Directory.ListRepairs(done) })
	require.NoError(s.t, err)
	require.NotEmpty(s.t, repairs)
	for _, repair := range repairs {
		require.True(s.t, repair.IsRepaired, "range %d", repair.Range)
	}
}

// findIndependentRange returns a range that keeps a replica if all replicas of lostID are lost.
func (s *simulation) findIndependentRange(lostID wire.RangeID) wire.RangeID {
	lost, _ := s.listReplicas(lostID)
	for rangeID := range wire.RangeID(simulatedRangeCount) {
		replicas, _ := s.listReplicas(rangeID)
		if !slices.ContainsFunc(replicas, func(server *sim.Server) bool { return slices.Contains(lost, server) }) {
			return rangeID
		}
	}
	require.FailNow(s.t, "every range shares a replica with the lost one")
	return 0
}

func nameGroupInRange(prefix string, rangeID wire.RangeID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, "-", index); getGroupRange(name) == rangeID {
			return name
		}
	}
}

// Only the group's range is recovered, as by an interrupted `recover` or one request to the API.
func TestRangeRepeatsRemovalsThatItsSurvivorLacks(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann", "bob", "cy")...)
	replicas, _ := s.listReplicas(getGroupRange("north"))
	outage := s.InjectServerFault(sim.ActionDisconnect, replicas[0])
	s.RunFor(2 * time.Second)
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(replicas, server) })
	s.changeGroups(directory.GroupChange{
		Name: "north", RemovedMembers: []string{"bob"}, Members: []directory.MemberSpec{{Name: "cy", ReceiveOnly: true}},
	})
	s.InjectServerFault(workload.ActionKill, replicas[1:]...)
	outage.End()
	s.RunFor(5 * time.Second)
	isRecovered := false
	others[0].Call(func() {
		others[0].Node.Host.ForceRecovery(getGroupRange("north"), false, func(_ replica.RecoveryReport, err error) {
			isRecovered = assert.NoError(t, err)
		})
	})
	require.True(t, s.RunUntil(func() bool { return isRecovered }, time.Minute))
	s.RunFor(3 * time.Second) // The first grant waits 4 s.
	ann := directory.MemberSpec{Name: "ann", MaxPriority: 3}
	require.Equal(t, []directory.MemberSpec{ann, {Name: "cy", ReceiveOnly: true, MaxPriority: 3}}, s.fetchMembers("north"))

	// The repair continues while other ranges have no majority, and must not undo later changes.
	s.putGroup("north", directory.NewMembers("bob", "cy")...)
	s.RunFor(30 * time.Second)
	assert.Equal(t, []directory.MemberSpec{ann, {Name: "bob", MaxPriority: 3}, {Name: "cy", MaxPriority: 3}}, s.fetchMembers("north"))
}

func TestRecordsFollowTheirRestoredGroup(t *testing.T) {
	s := startSimulation(t, 1, 0)
	otherRange := s.findIndependentRange(getGroupRange("north"))
	muted, added := nameInRange("muted", otherRange), nameInRange("added", otherRange)
	s.putGroup("north", directory.MemberSpec{Name: muted, ReceiveOnly: true})
	restoreRange := s.backUpRanges()
	s.putGroup("north", directory.NewMembers(muted, added)...)
	restoreLater := s.backUpRanges()
	restoreRange(getGroupRange("north"))
	s.RunFor(5 * time.Second)
	assert.Empty(t, s.fetchRecordGroups(added))
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	assert.Equal(t, map[string]bool{muted: true}, s.fetchStormRestrictions())

	// The end of a membership by a restore is no removal that the next restore must keep.
	restoreLater(getGroupRange("north"))
	s.requireRepaired()
	assert.Equal(t, []string{added, muted}, s.fetchMemberNames("north"))
	assert.Contains(t, s.fetchRecordGroups(added), "north")
}

func TestRestoredRecordLiftsNoRestrictionInAnIncident(t *testing.T) {
	s := startSimulation(t, 1, 0)
	const handsetRange = 17
	limited, removed := nameInRange("limited", handsetRange), nameInRange("removed", handsetRange)
	require.NotContains(t, []wire.RangeID{getGroupRange("north"), getGroupRange("storm")}, wire.RangeID(handsetRange))
	s.putGroup("north", directory.NewMembers(limited, removed)...)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	s.RunFor(time.Second)
	restoreRange := s.backUpRanges()
	s.changeGroups(directory.GroupChange{
		Name: "north", RemovedMembers: []string{removed}, Members: []directory.MemberSpec{{Name: limited, MaxPriority: 1}},
	})
	version := s.fetchVersion("storm")
	restoreRange(handsetRange)
	s.putGroup("training", directory.NewMembers(limited, removed)...)
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{{Name: limited, MaxPriority: 1}}, s.fetchMembers("storm"))
	assert.Equal(t, version, s.fetchVersion("storm"), "the incident changed temporarily")
	assert.Equal(t, []string{"training"}, s.fetchRecordGroups(removed))
}

func TestIncidentKeepsItsMembersWhileTheirRangeAwaitsItsRestore(t *testing.T) {
	const lostRange = 17
	s := startSimulation(t, 1, 0)
	keptRange := s.findIndependentRange(lostRange)
	tagged, grouped := nameInRange("tagged", lostRange), nameInRange("grouped", keptRange)
	incident, keptGroup, lostGroup := nameGroupInRange("storm", keptRange), nameGroupInRange("kept", keptRange), nameGroupInRange("lost", lostRange)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: tagged, Tags: []string{"line"}}))
	s.putGroup(keptGroup, directory.NewMembers(tagged)...)
	s.putGroup(lostGroup, directory.NewMembers(grouped)...)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: incident, Groups: []string{lostGroup}, Tags: []string{"line"}}))
	s.RunFor(time.Second)
	restoreRange, version := s.backUpRanges(), s.fetchVersion(incident)

	emptyRanges := s.loseRange(lostRange)
	s.requireRepaired()
	assert.Equal(t, []string{keptGroup, incident}, s.fetchRecordGroups(tagged))
	assert.Equal(t, []string{incident}, s.fetchRecordGroups(grouped))
	for _, rangeID := range emptyRanges {
		restoreRange(rangeID)
	}
	s.requireRepaired()
	assert.Equal(t, []string{grouped, tagged}, s.fetchMemberNames(incident))
	assert.Equal(t, version, s.fetchVersion(incident), "the incident changed temporarily")
	assert.Equal(t, []string{lostGroup, incident}, s.fetchRecordGroups(grouped))
}

func TestMemberReturnsToAnIncidentAfterARestore(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startStormIncident(t)
		restoreCorrected, restoreRange := s.backUpGroup("storm"), s.backUpRanges()
		s.changeGroups(directory.GroupChange{
			Name: "north", RemovedMembers: []string{"ann"}, Members: []directory.MemberSpec{{Name: "bob", ReceiveOnly: true}},
		}, directory.GroupChange{Name: "storm", RemovedMembers: []string{"cy"}})
		for range 2 {
			if isCorrectedBeforeImport {
				restoreCorrected(true)
			} else {
				restoreRange(getGroupRange("storm"))
			}
			require.Equal(t, map[string]bool{"bob": true}, s.fetchStormRestrictions())
		}
		s.putGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		assert.Equal(t, map[string]bool{"ann": false, "bob": false}, s.fetchStormRestrictions())
	}
}

func TestHandsetWhoseRecordWasLostStaysListed(t *testing.T) {
	s := startSimulation(t, 1, 0)
	lostRange := s.findIndependentRange(0)
	restoreRange := s.backUpRanges()
	operator, deleted := s.enrollHandset(nameInRange("bob", lostRange), "operator"), s.enrollHandset(nameInRange("cy", lostRange), "operator")
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: deleted.Name}))
	s.RunFor(time.Second)
	s.loseRange(lostRange)
	for range 2 {
		s.requireRepaired()
		info, err := s.fetchHandset(operator.Name)
		require.NoError(t, err)
		assert.Equal(t, []any{"operator", directory.StateEnrolled}, []any{info.Role, info.State})
		_, err = s.fetchHandset(deleted.Name)
		assert.ErrorContains(t, err, "does not exist")
		restoreRange(lostRange)
	}
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: operator.Name}))
	s.requireRevoked(operator.Name, time.Second)
}

func TestRemovedMemberIsNeverEntitledAfterARollback(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann", "bob")...)
	restoreRange := s.backUpRanges()
	s.removeGroupMember("north", "bob")
	version := s.fetchVersion("north")
	restoreRange(getGroupRange("north"))
	access, err := callNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID("north"), []wire.ID{wire.HandsetID("bob")}, done)
	})
	assert.False(t, err == nil && access.Entitlements[0].Contains(version))
	s.RunFor(time.Second)
	assert.Equal(t, []string{"ann"}, s.listEntitled("north", version))
}

func TestRestoreKeepsTheRemovalOfAMemberThatTheBackupLacks(t *testing.T) {
	s := startStormIncident(t)
	s.removeGroupMember("north", "ann")
	restore := s.backUpGroup("storm")
	s.putGroup("north", directory.NewMembers("ann")...)
	require.Contains(t, s.fetchStormRestrictions(), "ann")
	s.removeGroupMember("storm", "ann")
	restore(true)
	s.putGroup("south", directory.NewMembers("ann")...)
	assert.NotContains(t, s.fetchStormRestrictions(), "ann")
}

func TestIncidentFollowsARecordThatWasRestoredBehindItsSource(t *testing.T) {
	s := startSimulation(t, 1, 0)
	name := nameInRange("ann", getGroupRange("north"))
	s.putGroup("north")
	s.putGroup("south", directory.NewMembers(name)...)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north", "south"}}))
	s.RunFor(time.Second)
	restoreRange := s.backUpRanges()
	s.putGroup("north", directory.NewMembers(name)...)
	s.removeGroupMember("south", name)
	require.Contains(t, s.fetchStormRestrictions(), name)
	restoreRange(getGroupRange("north"))
	assert.Empty(t, s.fetchStormRestrictions())
}
