package restore_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// callServer runs an operation on server, and returns its error.
func callServer(s *directorytest.Simulation, server *sim.Server, start func(*node.Node, func(error))) (err error) {
	isDone := false
	server.Call(func() { start(server.Node, func(result error) { err, isDone = result, true }) })
	require.True(s.T, s.RunUntil(func() bool { return isDone }, time.Minute))
	return err
}

func tryGroupChange(s *directorytest.Simulation, server *sim.Server, change directory.GroupChange) error {
	return callServer(s, server, func(n *node.Node, done func(error)) {
		n.Directory.ChangeGroups("olivia", []directory.GroupChange{change}, func(outcomes []directory.Outcome) {
			done(directory.FindError(outcomes))
		})
	})
}

// recoverRanges forces the recovery of every range of which server reaches no majority.
func recoverRanges(s *directorytest.Simulation, server *sim.Server) {
	require.NoError(s.T, callServer(s, server, func(n *node.Node, done func(error)) {
		pendingCount := directorytest.SimulatedRangeCount
		for rangeID := range wire.RangeID(pendingCount) {
			n.Host.ForceRecovery(rangeID, false, func(replica.RecoveryReport, error) {
				if pendingCount--; pendingCount == 0 {
					done(nil)
				}
			})
		}
	}))
	s.RunFor(5 * time.Second)
}

// eraseRange erases the disks of a range's replicas, and recovers the ranges without a majority.
func eraseRange(s *directorytest.Simulation, rangeID wire.RangeID) {
	replicas, _ := s.ListVoters(rangeID)
	s.InjectServerFault(workload.ActionWipe, replicas...).End()
	s.RunFor(5 * time.Second)
	recoverRanges(s, s.Servers[0])
	s.RunFor(15 * time.Second)
}

// importCorrected restores a range as the command does. options may name further ranges.
func importCorrected(s *directorytest.Simulation, rangeID wire.RangeID, exported []byte, options restore.Import) error {
	var history restore.AccessHistory
	filter := audit.Filter{Limit: 10_000}
	for isDone := false; !isDone; {
		page, _ := directorytest.CallNode(s, func(n *node.Node, done func(audit.Page, error)) {
			n.Audit.FetchPage(filter, done)
		})
		for _, entry := range page.Entries {
			history.AddAuditEntry(entry)
		}
		filter.Before, isDone = page.Next, page.Next == ""
	}
	if options.Time.IsZero() {
		options.Time = s.WallClock()
	}
	options.ClusterVersion = s.Servers[0].Node.Overlay.ClusterVersion()
	corrected, _, err := history.CorrectSnapshot(exported, options)
	require.NoError(s.T, err)
	return callServer(s, s.Servers[0], func(n *node.Node, done func(error)) {
		n.Host.ImportRange(rangeID, corrected, done)
	})
}

func continueEmpty(s *directorytest.Simulation, rangeID wire.RangeID) error {
	server := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)]
	return callServer(s, server, func(n *node.Node, done func(error)) { n.Directory.ContinueEmpty(rangeID, done) })
}

func TestMembersOfALostGroupKeepItsBurstsBecauseItsNameCannotBeUsedAgain(t *testing.T) {
	s, rangeID := directorytest.StartSimulation(t, 1, 0), directorytest.GetGroupRange("north")
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	firstVersion, exported := s.FetchVersion("north"), s.ExportRange(rangeID)
	eraseRange(s, rangeID)
	substitute := directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")}
	assert.ErrorContains(t, tryGroupChange(s, s.Servers[0], substitute), "awaits its restore")
	require.NoError(t, importCorrected(s, rangeID, exported, restore.Import{}))
	s.RunFor(5 * time.Second)
	assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("north", firstVersion))
}

func TestRangeThatAwaitsItsRestoreDeniesNoGroupHandsetOrCode(t *testing.T) {
	s, rangeID := directorytest.StartSimulation(t, 1, 0), directorytest.GetGroupRange("north")
	name := directorytest.NameInRange("unit", rangeID)
	code, exported := s.IssueCode(name, "crew"), s.ExportRange(rangeID)
	eraseRange(s, rangeID)
	_, err := s.FetchHandset(name)
	assert.ErrorContains(t, err, "awaits its restore")
	_, err = directorytest.CallNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) {
		n.Directory.FetchGroup("north", done)
	})
	assert.ErrorContains(t, err, "awaits its restore")
	_, err = s.RedeemCode(code, "key")
	require.Error(t, err)
	assert.False(t, apierror.IsRefusal(err), err)
	require.NoError(t, importCorrected(s, rangeID, exported, restore.Import{}))
	_, err = s.RedeemCode(code, "key")
	assert.NoError(t, err)
}

func TestRangeThatAwaitsItsRestoreRevokesAndLeavesIncidentsAnotherName(t *testing.T) {
	s, rangeID := directorytest.StartSimulation(t, 1, 0), directorytest.GetGroupRange("storm")
	stolen := s.EnrollHandset(directorytest.NameInRange("stolen", rangeID), "crew")
	eraseRange(s, rangeID)
	assert.ErrorContains(t, s.ChangeHandsets(directory.HandsetChange{Name: stolen.Name, IssueCode: true}), "awaits its restore")
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: stolen.Name}))
	s.RequireRevoked(stolen.Name, time.Second)

	var member string
	for index := 0; member == ""; index++ {
		if name := fmt.Sprint("ann-", index); s.ChangeHandsets(directory.HandsetChange{Name: name}) == nil {
			member = name
		}
	}
	opened := directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(directory.IncidentChange)) {
		spec := directory.IncidentSpec{Name: "storm", Handsets: []string{member}}
		d.OpenIncident("dana", spec, func(change directory.IncidentChange, err error) {
			assert.NoError(t, err)
			done(change)
		})
	})
	assert.Regexp(t, `^storm~\d+$`, opened.Name)
}

// rangeModel is the expected state of one range, and the content of one of its backups.
type rangeModel struct {
	// groups has the existing groups.
	groups        map[string]bool
	awaitsRestore bool
	emptiedCount  int
	exported      []byte
}

func TestRandomLossesAndRestoresFollowTheModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const rangeID = 17
			s, random := directorytest.StartSimulation(t, seed, 0), rand.New(rand.NewPCG(seed, 0))
			model := rangeModel{groups: map[string]bool{}}
			backups := []rangeModel{{groups: map[string]bool{}, exported: s.ExportRange(rangeID)}}
			for step := range 24 {
				switch action := random.IntN(10); {
				case action < 3:
					name := nameGroupInRange(fmt.Sprint("group-", step), rangeID)
					err := tryGroupChange(s, s.Servers[0], directory.GroupChange{Name: name})
					require.Equal(t, model.awaitsRestore, err != nil, "step %d: %v", step, err)
					if err == nil {
						model.groups[name] = true
					}
				case action < 5:
					saved := model
					saved.groups, saved.exported = maps.Clone(model.groups), s.ExportRange(rangeID)
					backups = append(backups, saved)
				case action < 7:
					eraseRange(s, rangeID)
					model = rangeModel{groups: map[string]bool{}, awaitsRestore: true}
				case action < 8:
					err := continueEmpty(s, rangeID)
					require.Equal(t, model.awaitsRestore || model.emptiedCount > 0, err == nil, "step %d: %v", step, err)
					if model.awaitsRestore {
						model.awaitsRestore, model.emptiedCount = false, step+1
					}
				default:
					saved := backups[random.IntN(len(backups))]
					err := importCorrected(s, rangeID, saved.exported, restore.Import{})
					require.Equal(t, saved.emptiedCount < model.emptiedCount, err != nil, "step %d: %v", step, err)
					if err == nil {
						model.groups, model.awaitsRestore = maps.Clone(saved.groups), model.awaitsRestore && saved.awaitsRestore
					}
				}
				s.RunFor(time.Second)
				_, leader := s.ListVoters(rangeID)
				var names []string
				for _, group := range leader.Node.Directory.ListLocalGroups(rangeID) {
					names = append(names, group.Name)
				}
				require.ElementsMatch(t, slices.Collect(maps.Keys(model.groups)), names, "step %d", step)
				awaited := leader.Node.Status.DescribeLosses().AwaitingRestore
				require.Equal(t, model.awaitsRestore, slices.Contains(awaited, rangeID), "step %d", step)
			}
		})
	}
}

// With 400,000 handsets, those memberships keep the servers busy for longer than an import may take.
func TestRestoreSendsNoMembershipToTheRangesThatFollow(t *testing.T) {
	source, target := directorytest.StartSimulation(t, 1, 0), directorytest.StartSimulation(t, 2, 0)
	var groups []directory.GroupChange
	for index := range 100 {
		members := directory.NewMembers(fmt.Sprint("truck-", index), fmt.Sprint("truck-", index+1), "ann")
		groups = append(groups, directory.GroupChange{Name: fmt.Sprint("depot-", index), Members: members})
	}
	source.ChangeGroups(groups...)
	source.RunFor(2 * time.Second)
	target.RunFor(max(source.WallClock().Sub(target.WallClock()), 0) + time.Second)
	options := restore.Import{Time: target.WallClock(), Ranges: target.Servers[0].Node.Directory.ListRanges()}
	for _, rangeID := range options.Ranges {
		_, leader := target.ListVoters(rangeID)
		require.Empty(t, leader.Node.Directory.Shards[rangeID].Handsets, "range %d before its import", rangeID)
		require.NoError(t, importCorrected(target, rangeID, source.ExportRange(rangeID), options))
		target.RunFor(2 * time.Second)
	}
	requireRepaired(target)
	assert.Len(t, fetchRecordGroups(target, "ann"), len(groups))
}

func TestInterruptedRestoreIsRepaired(t *testing.T) {
	s, rangeID := directorytest.StartSimulation(t, 1, 0), directorytest.GetGroupRange("north")
	s.PutGroup("north", directory.NewMembers("ann")...)
	exported := s.ExportRange(rangeID)
	s.PutGroup("north", directory.NewMembers("bob")...)
	options := restore.Import{Ranges: s.Servers[0].Node.Directory.ListRanges()}
	require.NoError(t, importCorrected(s, rangeID, exported, options))
	s.RunFor(30 * time.Second)
	requireRepaired(s)
	assert.Empty(t, fetchRecordGroups(s, "bob"))
}

func TestReusedNameStaysEnrolledThroughAnOlderAndTheLatestRestore(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	name := directorytest.NameInRange("unit", directorytest.GetGroupRange("north"))
	former := s.EnrollHandset(name, "dispatcher")
	s.PutGroup("north", directory.NewMembers(name, "ann")...)
	restoreOlder := backUpForRestore(s, "north", true)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
	holder := s.EnrollHandset(name, "crew")
	restoreLatest := backUpForRestore(s, "north", true)
	for _, restoreRange := range []func(){restoreOlder, restoreLatest} {
		restoreRange()
		s.RunFor(5 * time.Second)
		info, err := s.FetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, []any{directory.StateEnrolled, "crew"}, []any{info.State, info.Role})
		assert.Empty(t, info.Groups)
		assert.Equal(t, []string{"ann"}, fetchMemberNames(s, "north"))
		assert.NoError(t, s.Servers[1].Node.Directory.Authorize(holder))
		assert.Error(t, s.Servers[1].Node.Directory.Authorize(former))
	}
}
