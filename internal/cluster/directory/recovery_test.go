package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// callNode runs an operation on the first healthy server.
func callNode[T any](s *simulation, start func(*node.Node, func(T, error))) (result T, err error) {
	s.t.Helper()
	server, isDone := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() {
		start(server.Node, func(value T, failure error) { result, err, isDone = value, failure, true })
	})
	require.True(s.t, s.RunUntil(func() bool { return isDone }, time.Minute))
	return result, err
}

func (s *simulation) issueCode(name, role string) string {
	outcomes := callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeHandsets("olivia", []directory.HandsetChange{{Name: name, Role: role, IssueCode: true}}, done)
	})
	require.NoError(s.t, outcomes[0].Err)
	return outcomes[0].EnrollmentCode
}

func (s *simulation) redeemCode(code, key string) (identity.Identity, error) {
	approval, err := callNode(s, func(n *node.Node, done func(directory.Approval, error)) {
		n.Directory.RedeemCode(code, []byte(key), done)
	})
	return identity.Identity{
		ID: wire.HandsetID(approval.Handset), Kind: identity.KindHandset, Name: approval.Handset, Role: approval.Role, IssuedAt: approval.IssuedAt,
	}, err
}

func (s *simulation) enrollHandset(name, role string) identity.Identity {
	enrolled, err := s.redeemCode(s.issueCode(name, role), "first key")
	require.NoError(s.t, err)
	return enrolled
}

func (s *simulation) fetchHandset(name string) (directory.HandsetInfo, error) {
	return callNode(s, func(n *node.Node, done func(directory.HandsetInfo, error)) { n.Directory.FetchHandset(name, done) })
}

func (s *simulation) exportRange(rangeID wire.RangeID) []byte {
	snapshot, err := callNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
	require.NoError(s.t, err)
	return snapshot
}

func (s *simulation) importRange(rangeID wire.RangeID, snapshot []byte) {
	_, err := callNode(s, func(n *node.Node, done func(bool, error)) {
		n.Host.ImportRange(rangeID, snapshot, func(err error) { done(true, err) })
	})
	require.NoError(s.t, err)
}

// backUpRanges returns a function that restores one range to its present state.
func (s *simulation) backUpRanges() (restoreRange func(wire.RangeID)) {
	var snapshots [][]byte
	for rangeID := range wire.RangeID(simulatedRangeCount) {
		snapshots = append(snapshots, s.exportRange(rangeID))
	}
	return func(rangeID wire.RangeID) { s.importRange(rangeID, snapshots[rangeID]) }
}

// loseRange destroys all replicas of a range, and returns the ranges that were recovered empty.
func (s *simulation) loseRange(lostID wire.RangeID) (emptyRanges []wire.RangeID) {
	replicas, _ := s.listReplicas(lostID)
	s.InjectServerFault(workload.ActionKill, replicas...)
	s.RunFor(5 * time.Second)
	for rangeID := range wire.RangeID(simulatedRangeCount) {
		report, err := callNode(s, func(n *node.Node, done func(replica.RecoveryReport, error)) {
			n.Host.ForceRecovery(rangeID, false, done)
		})
		if err == nil && report.Survivor.IsZero() {
			emptyRanges = append(emptyRanges, rangeID)
		}
	}
	require.Contains(s.t, emptyRanges, lostID)
	s.RunFor(5 * time.Second)
	return emptyRanges
}

// nameInRange returns a handset name with prefix whose record is in the range.
func nameInRange(prefix string, rangeID wire.RangeID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, "-", index); wire.HandsetID(name).Range(simulatedRangeCount) == rangeID {
			return name
		}
	}
}

func TestRevocationsAndUsedCodesSurviveRestoreAndRecovery(t *testing.T) {
	const handsetRange = 17
	loseAndRestore := func(lostID wire.RangeID) func(*simulation, func(wire.RangeID)) {
		return func(s *simulation, restoreRange func(wire.RangeID)) {
			for _, rangeID := range s.loseRange(lostID) {
				restoreRange(rangeID)
			}
		}
	}
	for name, rollBack := range map[string]func(*simulation, func(wire.RangeID)){
		"restore of all ranges": func(_ *simulation, restoreRange func(wire.RangeID)) {
			for rangeID := range wire.RangeID(simulatedRangeCount) {
				restoreRange(rangeID)
			}
		},
		"restore of the list":             func(_ *simulation, restoreRange func(wire.RangeID)) { restoreRange(0) },
		"loss of the list":                func(s *simulation, _ func(wire.RangeID)) { s.loseRange(0) },
		"loss and restore of the list":    loseAndRestore(0),
		"loss and restore of the records": loseAndRestore(handsetRange),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, 1, 0)
			revoked := s.enrollHandset(nameInRange("revoked", handsetRange), "operator")
			demoted := s.enrollHandset(nameInRange("demoted", handsetRange), "operator")
			replaced := s.enrollHandset(nameInRange("replaced", handsetRange), "crew")
			usedCode, unusedCode := s.issueCode(nameInRange("used", handsetRange), ""), s.issueCode(nameInRange("unused", handsetRange), "")
			revokedCode := s.issueCode(revoked.Name, "")
			restoreRange := s.backUpRanges()

			require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: revoked.Name},
				directory.HandsetChange{Name: demoted.Name, Role: "crew"}))
			replacement := s.enrollHandset(replaced.Name, "")
			enrolled, err := s.redeemCode(usedCode, "first key")
			require.NoError(t, err)
			s.RunFor(2 * time.Second)
			rollBack(s, restoreRange)

			for _, code := range []string{usedCode, revokedCode} {
				_, err = s.redeemCode(code, "second key")
				assert.True(t, directory.IsRefusal(err), "%v", err)
			}
			_, err = s.redeemCode(unusedCode, "first key")
			assert.NoError(t, err)
			// A change of a restored record must not publish its earlier state.
			require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: replaced.Name, Role: "dispatcher"}))
			s.RunFor(10 * time.Second)
			info, err := s.fetchHandset(revoked.Name)
			require.NoError(t, err)
			assert.Equal(t, directory.StateRevoked, info.State)

			// A simulated server restarts without its list, so afterwards only the ranges can have supplied it.
			healthy := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return !server.IsHealthy() })
			for range 2 {
				for _, server := range healthy {
					d := server.Node.Directory
					assert.ErrorIs(t, d.Authorize(revoked), identity.ErrRevoked)
					assert.ErrorIs(t, d.Authorize(replaced), identity.ErrRevoked)
					assert.Equal(t, identity.RoleCrew, d.GetRole(demoted))
					assert.NoError(t, d.Authorize(replacement))
					assert.NoError(t, d.Authorize(enrolled))
				}
				s.InjectServerFault(workload.ActionKill, healthy...).End()
				s.RunFor(10 * time.Second)
			}
		})
	}
}

func TestDeletionRemovesMembershipThatIsNotYetInTheRecord(t *testing.T) {
	s := startSimulation(t, 1, 0)
	addMembers := func(group string) {
		require.NoError(t, directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
			d.ChangeGroups("dana", []directory.GroupChange{{Name: group, Members: directory.NewMembers("alice", "undefined", "bob")}}, done)
		})))
	}
	s.enrollHandset("alice", "")
	addMembers("north")
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "alice"},
		directory.HandsetChange{Mode: directory.ModeDelete, Name: "undefined"}))
	group, err := callNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) { n.Directory.FetchGroup("north", done) })
	require.NoError(t, err)
	assert.Equal(t, []directory.MemberSpec{{Name: "bob", MaxPriority: 3}}, group.Members)
}

func TestDeletionDuringAnOutageRevokesAndCanBeRepeated(t *testing.T) {
	s := startSimulation(t, 1, 0)
	enrolled := s.enrollHandset(nameInRange("alice", 0), "")
	replicas, _ := s.listReplicas(0)
	outage := s.InjectServerFault(sim.ActionDisconnect,
		slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(replicas, server) })...)
	deletion := directory.HandsetChange{Mode: directory.ModeDelete, Name: enrolled.Name}
	require.ErrorContains(t, s.changeHandsets(deletion), "is revoked, but may still be in groups")
	s.requireRevoked(enrolled.Name, time.Second)
	outage.End()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.changeHandsets(deletion))
}

func TestExpiryEndsCallsAndCanBeExtended(t *testing.T) {
	s := startSimulation(t, 1, 3)
	group, err := s.CreateGroup("north", false, s.Handsets)
	require.NoError(t, err)
	contractor, code := s.Handsets[1], s.issueCode(s.handsetNames[1], "")
	now := contractor.Credentials.IssuedAt.Add(s.Now())
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: contractor.Name(), ExpiresAt: new(now.Add(20 * time.Second))}))
	s.Handsets[0].PressButton(group, sim.PressConfig{})
	s.RunFor(15 * time.Second)
	require.Positive(t, contractor.PlayedFrames)
	s.RunFor(7 * time.Second)
	finalCount := contractor.PlayedFrames
	s.RunFor(5 * time.Second)
	assert.Equal(t, finalCount, contractor.PlayedFrames)
	assert.Greater(t, s.Handsets[2].PlayedFrames, finalCount+200)
	_, err = s.redeemCode(code, "key")
	assert.ErrorContains(t, err, "the access of handset")

	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: contractor.Name(), ExpiresAt: &time.Time{}}))
	s.RunFor(time.Second)
	assert.NoError(t, s.Servers[0].Node.Directory.Authorize(contractor.Credentials.Identity))
}

func TestRestoreDoesNotGiveADeletedHandsetsGroupsToTheNextHolderOfItsName(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.enrollHandset("aid-1", "")
	restoreRange := s.backUpRanges()
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "aid-1"}))
	next := s.enrollHandset("aid-1", "")
	restoreRange(next.ID.Range(simulatedRangeCount))
	s.RunFor(time.Second)
	assert.ErrorIs(t, s.Servers[0].Node.Directory.Authorize(next), identity.ErrRevoked)
}

func TestEnrollmentAfterRestoreRevokesACertificateThatTheRecordLost(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.issueCode("alice", "")
	s.backUpRanges()(wire.HandsetID("alice").Range(simulatedRangeCount))
	// No server knows of this certificate, as after the loss of all servers.
	unrecorded := identity.Identity{ID: wire.HandsetID("alice"), IssuedAt: s.enrollHandset("bob", "").IssuedAt}
	s.RunFor(2 * time.Second)
	s.enrollHandset("alice", "")
	s.RunFor(time.Second)
	assert.ErrorIs(t, s.Servers[0].Node.Directory.Authorize(unrecorded), identity.ErrRevoked)
}

func TestRecoveredRecordsRegainTheirRevocations(t *testing.T) {
	const handsetRange = 17
	s := startSimulation(t, 1, 0)
	changed, untouched := s.enrollHandset(nameInRange("changed", handsetRange), ""), s.enrollHandset(nameInRange("untouched", handsetRange), "")
	restoreRange := s.backUpRanges()
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: changed.Name},
		directory.HandsetChange{Mode: directory.ModeRevoke, Name: untouched.Name}))
	s.RunFor(time.Second)
	replicas, _ := s.listReplicas(handsetRange)
	s.InjectServerFault(workload.ActionKill, replicas...)
	s.RunFor(5 * time.Second)
	_, err := callNode(s, func(n *node.Node, done func(replica.RecoveryReport, error)) {
		n.Host.ForceRecovery(handsetRange, false, done)
	})
	require.NoError(t, err)

	// This change precedes the leader's repair, and publishes the record's state.
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: changed.Name}, directory.HandsetChange{Name: changed.Name, Role: "dispatcher"}))
	restoreRange(handsetRange)
	s.RunFor(5 * time.Second)
	for _, name := range []string{changed.Name, untouched.Name} {
		info, err := s.fetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, directory.StateRevoked, info.State, name)
	}
}

func TestServerThatMissedAnEnrollmentDoesNotReportItsCertificateAsRevoked(t *testing.T) {
	s := startSimulation(t, 1, 0)
	revoked := s.enrollHandset("alice", "")
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
	s.requireRevoked("alice", time.Second)
	isolated := s.Servers[len(s.Servers)-1]
	isolation := s.InjectServerFault(workload.ActionIsolate, isolated)
	enrolled := s.enrollHandset("alice", "")
	for range 30 {
		err := isolated.Node.Directory.Authorize(enrolled)
		require.Error(t, err)
		require.NotErrorIs(t, err, identity.ErrRevoked)
		require.ErrorIs(t, isolated.Node.Directory.Authorize(revoked), identity.ErrRevoked)
		s.RunFor(time.Second)
	}
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
	isolation.End()
	s.RunFor(5 * time.Second)
	assert.ErrorIs(t, isolated.Node.Directory.Authorize(enrolled), identity.ErrRevoked)
}

func TestOneWrongClockDoesNotMakeAMissedEnrollmentCountAsRevoked(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		for _, isIssuerWrong := range []bool{false, true} {
			s := startSimulation(t, 1, 0)
			isolated := s.Servers[len(s.Servers)-1]
			if isIssuerWrong {
				s.Servers[0].StepWallClock(step)
			} else {
				isolated.StepWallClock(step)
			}
			s.enrollHandset("alice", "")
			require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
			s.requireRevoked("alice", time.Second)
			s.InjectServerFault(workload.ActionIsolate, isolated)
			enrolled := s.enrollHandset("alice", "")
			for range 30 {
				require.NotErrorIs(t, isolated.Node.Directory.Authorize(enrolled), identity.ErrRevoked)
				s.RunFor(time.Second)
			}
		}
	}
}
