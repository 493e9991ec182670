package sim

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// rejoinTimeout is how long a handset may take to notice that a restriction has been lifted.
const rejoinTimeout = 5 * time.Second

// scheduleDirectoryChanges lets an operator change permissions and limits during the faults.
func (s *scenario) scheduleDirectoryChanges() {
	kinds := []func(*Group){s.revokeHold}
	if s.kind != kindRecovery { // A restore or a forced recovery may undo a change of a group.
		kinds = append(kinds, s.removeMember, s.removeMember,
			s.removeMemberBehindStaleReplica, s.muteMember, s.deleteGroup, s.lowerLimits)
		s.AfterFunc(sampleDuration(s.random, 0, 4*faultPhaseDuration), s.revokeHandset)
	}
	s.repeatRandomly(2*time.Second, func() {
		if group := sampleElement(s.random, s.groups...); !s.isChanging[group] {
			sampleElement(s.random, kinds...)(group)
		}
	})
}

// runOperation is beginOperation for an operation that the scenario waits for before it ends.
func (s *scenario) runOperation(request operation, done func()) {
	s.pendingOperationCount++
	s.beginOperation(request, func() {
		s.pendingOperationCount--
		done()
	})
}

// runAfter is AfterFunc for a step that the scenario waits for before it ends.
func (s *scenario) runAfter(delay time.Duration, step func()) {
	s.pendingOperationCount++
	s.AfterFunc(delay, func() {
		s.pendingOperationCount--
		step()
	})
}

// restrictTemporarily applies a change of group, and reverts it some seconds after its confirmation.
// An empty handsetName stands for all members.
func (s *scenario) restrictTemporarily(
	group *Group, action, handsetName string, apply operation, revert directory.GroupChange,
) {
	s.isChanging[group] = true
	possible := s.BeginRestriction(action, handsetName, group.Name)
	s.runOperation(apply, func() {
		endExclusion := func() {}
		if action == history.ActionRemove {
			endExclusion = s.BeginRestriction(history.ActionExclude, handsetName, group.Name).End
		}
		// An abandoned attempt may be in a degraded link for recoveryDuration.
		s.runAfter(sampleDuration(s.random, recoveryDuration, 12*time.Second), func() {
			endExclusion()
			s.runOperation(newGroupOperation(revert), func() {
				s.runAfter(rejoinTimeout, func() {
					possible.End()
					s.isChanging[group] = false
				})
			})
		})
	})
}

// sampleMember prefers the talker.
func (s *scenario) sampleMember(group *Group) string {
	if talker := s.FindTalker(group); talker != nil && s.random.IntN(2) == 0 {
		return talker.Name()
	}
	return sampleElement(s.random, group.Members...)
}

func (s *scenario) removeMember(group *Group) {
	s.coverage["remove_member"]++
	name := s.sampleMember(group)
	s.restrictTemporarily(group, history.ActionRemove, name,
		newGroupOperation(directory.GroupChange{Name: group.Name, RemovedMembers: []string{name}}),
		directory.GroupChange{Name: group.Name, Members: directory.NewMembers(name)})
}

// removeMemberBehindStaleReplica removes a member while a replica, which handsets still reach, cannot apply that.
func (s *scenario) removeMemberBehindStaleReplica(group *Group) {
	if target := sampleElement(s.random, s.ListReplicas(group)...); target.IsHealthy() && s.permitsFailure(target) {
		s.coverage["remove_member_behind_stale_replica"]++
		action := sampleElement(s.random, ActionFillDisk, ActionStallDisk,
			workload.ActionIsolate, ActionIsolateInbound, ActionIsolateOutbound)
		s.InjectServerFault(action, target).EndAfter(12 * time.Second)
		s.removeMember(group)
	}
}

func (s *scenario) muteMember(group *Group) {
	s.coverage["mute_member"]++
	name := s.sampleMember(group)
	s.restrictTemporarily(group, history.ActionMute, name,
		newGroupOperation(directory.GroupChange{
			Name: group.Name, Members: []directory.MemberSpec{{Name: name, ReceiveOnly: true}},
		}),
		directory.GroupChange{Name: group.Name, Members: directory.NewMembers(name)})
}

func (s *scenario) deleteGroup(group *Group) {
	if s.hasLowerLimits[group] {
		return
	}
	s.coverage["delete_group"]++
	// Unlike the deletion alone, this succeeds when it is repeated.
	createAndDelete := newGroupOperation(
		directory.GroupChange{Name: group.Name}, directory.GroupChange{Mode: directory.ModeDelete, Name: group.Name})
	s.restrictTemporarily(group, history.ActionRemove, "", createAndDelete, group.buildChange())
}

// lowerLimits starts a long hold first. Its handset goes by the earlier maximum burst, so the controller must end it.
func (s *scenario) lowerLimits(group *Group) {
	if s.hasLowerLimits[group] {
		return
	}
	s.coverage["lower_limits"]++
	s.isChanging[group], s.hasLowerLimits[group] = true, true
	const maxBurst, queueLimit = time.Second, 1
	change := directory.GroupChange{
		Name: group.Name, MaxBurstMillis: int(maxBurst.Milliseconds()), QueueLimit: queueLimit,
	}
	s.sampleUser().PressButton(group, PressConfig{Priority: handset.PriorityEmergency, Duration: 20 * time.Second})
	s.runAfter(time.Second, func() {
		s.runOperation(newGroupOperation(change), func() {
			s.isChanging[group] = false
			s.RecordGroupLimits(group.Name, maxBurst, queueLimit)
		})
	})
}

func (s *scenario) revokeHold(group *Group) {
	talker := s.FindTalker(group)
	if talker == nil {
		return
	}
	s.coverage["revoke_hold"]++
	token := talker.user.FindPress(group.Name).Token
	restriction := s.BeginRestriction(history.ActionRevokeHold, talker.Name(), group.Name)
	s.runOperation(func(server *Server, done func(error)) {
		server.Node.Controller.RevokeHolder(wire.GroupID(group.Name), token, func(_ string, err error) { done(err) })
	}, restriction.End)
}

// revokeHandset revokes the certificate of a handset for good. Its user keeps pressing.
func (s *scenario) revokeHandset() {
	if s.Now() >= s.endTime {
		return
	}
	s.coverage["revoke_handset"]++
	name := s.sampleMember(s.groups[0])
	s.Handsets[slices.Index(listNames(s.Handsets), name)].isRevoked = true
	s.BeginRestriction(history.ActionRemove, name, "")
	s.runOperation(func(server *Server, done func(error)) {
		changes := []directory.HandsetChange{{Name: name}, {Mode: directory.ModeRevoke, Name: name}}
		server.Node.Directory.ChangeHandsets("simulator", changes, func(outcomes []directory.Outcome) {
			done(directory.FindError(outcomes))
		})
	}, func() { s.BeginRestriction(history.ActionExclude, name, "") })
}
