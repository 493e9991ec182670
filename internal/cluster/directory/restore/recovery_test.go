package restore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// loseRange destroys all replicas of a range, and returns the ranges that were recovered empty.
func loseRange(s *directorytest.Simulation, lostID wire.RangeID) (emptyRanges []wire.RangeID) {
	replicas, _ := s.ListVoters(lostID)
	s.InjectServerFault(workload.ActionKill, replicas...)
	s.RunFor(5 * time.Second)
	for rangeID := range wire.RangeID(directorytest.SimulatedRangeCount) {
		report, err := directorytest.CallNode(s, func(n *node.Node, done func(replica.RecoveryReport, error)) {
			n.Host.ForceRecovery(rangeID, false, done)
		})
		if err == nil && report.Survivor.IsZero() {
			emptyRanges = append(emptyRanges, rangeID)
		}
	}
	require.Contains(s.T, emptyRanges, lostID)
	s.RunFor(5 * time.Second)
	return emptyRanges
}

func TestRevocationsAndUsedCodesSurviveRestoreAndRecovery(t *testing.T) {
	const handsetRange = 17
	loseAndRestore := func(lostID wire.RangeID) func(*directorytest.Simulation, func(wire.RangeID)) {
		return func(s *directorytest.Simulation, restoreRange func(wire.RangeID)) {
			for _, rangeID := range loseRange(s, lostID) {
				restoreRange(rangeID)
			}
		}
	}
	for name, rollBack := range map[string]func(*directorytest.Simulation, func(wire.RangeID)){
		"restore of all ranges": func(_ *directorytest.Simulation, restoreRange func(wire.RangeID)) {
			for rangeID := range wire.RangeID(directorytest.SimulatedRangeCount) {
				restoreRange(rangeID)
			}
		},
		"restore of the list":             func(_ *directorytest.Simulation, restoreRange func(wire.RangeID)) { restoreRange(0) },
		"loss of the list":                func(s *directorytest.Simulation, _ func(wire.RangeID)) { loseRange(s, 0) },
		"loss and restore of the list":    loseAndRestore(0),
		"loss and restore of the records": loseAndRestore(handsetRange),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := directorytest.StartSimulation(t, 1, 0)
			revoked := s.EnrollHandset(directorytest.NameInRange("revoked", handsetRange), "operator")
			demoted := s.EnrollHandset(directorytest.NameInRange("demoted", handsetRange), "operator")
			replaced := s.EnrollHandset(directorytest.NameInRange("replaced", handsetRange), "crew")
			usedCode, unusedCode := s.IssueCode(directorytest.NameInRange("used", handsetRange), ""), s.IssueCode(directorytest.NameInRange("unused", handsetRange), "")
			revokedCode := s.IssueCode(revoked.Name, "")
			restoreRange := s.BackUpRanges()

			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: revoked.Name},
				directory.HandsetChange{Name: demoted.Name, Role: "crew"}))
			replacement := s.EnrollHandset(replaced.Name, "")
			enrolled, err := s.RedeemCode(usedCode, "first key")
			require.NoError(t, err)
			s.RunFor(2 * time.Second)
			rollBack(s, restoreRange)

			for _, code := range []string{usedCode, revokedCode} {
				_, err = s.RedeemCode(code, "second key")
				assert.True(t, apierror.IsRefusal(err), "%v", err)
			}
			_, err = s.RedeemCode(unusedCode, "first key")
			assert.NoError(t, err)
			// A change of a restored record must not publish its earlier state.
			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: replaced.Name, Role: "dispatcher"}))
			s.RunFor(10 * time.Second)
			info, err := s.FetchHandset(revoked.Name)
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
	s := directorytest.StartSimulation(t, 1, 0)
	addMembers := func(group string) {
		require.NoError(t, directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
			d.ChangeGroups("dana", []directory.GroupChange{{Name: group, Members: directory.NewMembers("alice", "undefined", "bob")}}, done)
		})))
	}
	s.EnrollHandset("alice", "")
	addMembers("north")
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "alice"},
		directory.HandsetChange{Mode: directory.ModeDelete, Name: "undefined"}))
	group, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) { n.Directory.FetchGroup("north", done) })
	require.NoError(t, err)
	assert.Equal(t, []directory.MemberSpec{{Name: "bob", MaxPriority: 3}}, group.Members)
}

func TestDeletionDuringAnOutageRevokesAndCanBeRepeated(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	enrolled := s.EnrollHandset(directorytest.NameInRange("alice", 0), "")
	replicas, _ := s.ListVoters(0)
	outage := s.InjectServerFault(sim.ActionDisconnect,
		slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(replicas, server) })...)
	deletion := directory.HandsetChange{Mode: directory.ModeDelete, Name: enrolled.Name}
	require.ErrorContains(t, s.ChangeHandsets(deletion), "is revoked, but may still be in groups")
	s.RequireRevoked(enrolled.Name, time.Second)
	outage.End()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.ChangeHandsets(deletion))
}

func TestExpiryEndsCallsAndCanBeExtended(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 3)
	group, err := s.CreateGroup("north", false, s.Handsets)
	require.NoError(t, err)
	contractor, code := s.Handsets[1], s.IssueCode(s.HandsetNames[1], "")
	now := contractor.Credentials.IssuedAt.Add(s.Now())
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: contractor.Name(), ExpiresAt: new(now.Add(20 * time.Second))}))
	s.Handsets[0].PressButton(group, sim.PressConfig{})
	s.RunFor(15 * time.Second)
	require.Positive(t, contractor.PlayedFrames)
	s.RunFor(7 * time.Second)
	finalCount := contractor.PlayedFrames
	s.RunFor(5 * time.Second)
	assert.Equal(t, finalCount, contractor.PlayedFrames)
	assert.Greater(t, s.Handsets[2].PlayedFrames, finalCount+200)
	_, err = s.RedeemCode(code, "key")
	assert.ErrorContains(t, err, "the access of handset")

	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: contractor.Name(), ExpiresAt: &time.Time{}}))
	s.RunFor(time.Second)
	assert.NoError(t, s.Servers[0].Node.Directory.Authorize(contractor.Credentials.Identity))
}

func TestRestoreDoesNotGiveADeletedHandsetsGroupsToTheNextHolderOfItsName(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.EnrollHandset("aid-1", "")
	restoreRange := s.BackUpRanges()
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "aid-1"}))
	next := s.EnrollHandset("aid-1", "")
	restoreRange(next.ID.Range(directorytest.SimulatedRangeCount))
	s.RunFor(time.Second)
	assert.ErrorIs(t, s.Servers[0].Node.Directory.Authorize(next), identity.ErrRevoked)
}

func TestEnrollmentAfterRestoreRevokesACertificateThatTheRecordLost(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.IssueCode("alice", "")
	s.BackUpRanges()(wire.HandsetID("alice").Range(directorytest.SimulatedRangeCount))
	// No server knows of this certificate, as after the loss of all servers.
	unrecorded := identity.Identity{ID: wire.HandsetID("alice"), IssuedAt: s.EnrollHandset("bob", "").IssuedAt}
	s.RunFor(2 * time.Second)
	s.EnrollHandset("alice", "")
	s.RunFor(time.Second)
	assert.ErrorIs(t, s.Servers[0].Node.Directory.Authorize(unrecorded), identity.ErrRevoked)
}

func TestRecoveredRecordsRegainTheirRevocations(t *testing.T) {
	const handsetRange = 17
	s := directorytest.StartSimulation(t, 1, 0)
	changed, untouched := s.EnrollHandset(directorytest.NameInRange("changed", handsetRange), ""), s.EnrollHandset(directorytest.NameInRange("untouched", handsetRange), "")
	restoreRange := s.BackUpRanges()
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: changed.Name},
		directory.HandsetChange{Mode: directory.ModeRevoke, Name: untouched.Name}))
	s.RunFor(time.Second)
	replicas, _ := s.ListVoters(handsetRange)
	s.InjectServerFault(workload.ActionKill, replicas...)
	s.RunFor(5 * time.Second)
	_, err := directorytest.CallNode(s, func(n *node.Node, done func(replica.RecoveryReport, error)) {
		n.Host.ForceRecovery(handsetRange, false, done)
	})
	require.NoError(t, err)

	// This change precedes the leader's repair, and publishes the record's state.
	require.NoError(t, continueEmpty(s, handsetRange))
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: changed.Name}, directory.HandsetChange{Name: changed.Name, Role: "dispatcher"}))
	restoreRange(handsetRange)
	s.RunFor(5 * time.Second)
	for _, name := range []string{changed.Name, untouched.Name} {
		info, err := s.FetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, directory.StateRevoked, info.State, name)
	}
}

func TestServerThatMissedAnEnrollmentDoesNotReportItsCertificateAsRevoked(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	revoked := s.EnrollHandset("alice", "")
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
	s.RequireRevoked("alice", time.Second)
	isolated := s.Servers[len(s.Servers)-1]
	isolation := s.InjectServerFault(workload.ActionIsolate, isolated)
	enrolled := s.EnrollHandset("alice", "")
	for range 30 {
		err := isolated.Node.Directory.Authorize(enrolled)
		require.Error(t, err)
		require.NotErrorIs(t, err, identity.ErrRevoked)
		require.ErrorIs(t, isolated.Node.Directory.Authorize(revoked), identity.ErrRevoked)
		s.RunFor(time.Second)
	}
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
	isolation.End()
	s.RunFor(5 * time.Second)
	assert.ErrorIs(t, isolated.Node.Directory.Authorize(enrolled), identity.ErrRevoked)
}

func TestOneWrongClockDoesNotMakeAMissedEnrollmentCountAsRevoked(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		for _, isIssuerWrong := range []bool{false, true} {
			s := directorytest.StartSimulation(t, 1, 0)
			isolated := s.Servers[len(s.Servers)-1]
			if isIssuerWrong {
				s.Servers[0].StepWallClock(step)
			} else {
				isolated.StepWallClock(step)
			}
			s.EnrollHandset("alice", "")
			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}))
			s.RequireRevoked("alice", time.Second)
			s.InjectServerFault(workload.ActionIsolate, isolated)
			enrolled := s.EnrollHandset("alice", "")
			for range 30 {
				require.NotErrorIs(t, isolated.Node.Directory.Authorize(enrolled), identity.ErrRevoked)
				s.RunFor(time.Second)
			}
		}
	}
}
