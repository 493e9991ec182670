package directorytest

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// RemoveGroupMember removes the handset name from group.
func (s *Simulation) RemoveGroupMember(group, name string) {
	s.ChangeGroups(directory.GroupChange{Name: group, RemovedMembers: []string{name}})
}

// PutGroup adds members to a group, which it creates if necessary.
func (s *Simulation) PutGroup(name string, members ...directory.MemberSpec) {
	require.NoError(
		s.T,
		directory.FindError(CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
			d.ChangeGroups("olivia", []directory.GroupChange{{Name: name, Members: members}}, done)
		})),
	)
	s.RunFor(time.Second)
}

// FetchMembers reads the members of group.
func (s *Simulation) FetchMembers(group string) []directory.MemberSpec {
	return CallDirectory(s, func(d *directoryservice.Service, done func([]directory.MemberSpec)) {
		d.FetchGroup(group, func(info directory.GroupInfo, err error) {
			require.NoError(s.T, err)
			done(info.Members)
		})
	})
}

// ChangeGroups requires that changes succeed.
func (s *Simulation) ChangeGroups(changes ...directory.GroupChange) {
	require.NoError(
		s.T,
		directory.FindError(CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
			d.ChangeGroups("olivia", changes, done)
		})),
	)
	s.RunFor(time.Second)
}

// FetchVersion returns the version that a burst granted now would have.
func (s *Simulation) FetchVersion(group string) uint64 {
	info, err := CallNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) {
		n.Directory.FetchGroup(group, done)
	})
	require.NoError(s.T, err)
	return info.Version
}

// ListEntitled returns those of ann and bob that may fetch a burst.
func (s *Simulation) ListEntitled(group string, version uint64) (names []string) {
	access, err := CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID(group), []wire.ID{wire.HandsetID("ann"), wire.HandsetID("bob")}, done)
	})
	require.NoError(s.T, err)
	for index, name := range []string{"ann", "bob"} {
		if access.Entitlements[index].Contains(version) {
			names = append(names, name)
		}
	}
	return names
}

// IssueCode returns a new enrollment code of a handset, which it creates if necessary.
func (s *Simulation) IssueCode(name, role string) string {
	outcomes := CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeHandsets("olivia", []directory.HandsetChange{{Name: name, Role: role, IssueCode: true}}, done)
	})
	require.NoError(s.T, outcomes[0].Err)
	return outcomes[0].EnrollmentCode
}

// RedeemCode returns the identity that code gives to key.
func (s *Simulation) RedeemCode(code, key string) (identity.Identity, error) {
	approval, err := CallNode(s, func(n *node.Node, done func(directory.Approval, error)) {
		n.Directory.RedeemCode(code, []byte(key), done)
	})
	return identity.Identity{
		ID: wire.HandsetID(
			approval.Handset,
		),
		Kind:     identity.KindHandset,
		Name:     approval.Handset,
		Role:     approval.Role,
		IssuedAt: approval.IssuedAt,
	}, err
}

// EnrollHandset issues and redeems a code.
func (s *Simulation) EnrollHandset(name, role string) identity.Identity {
	enrolled, err := s.RedeemCode(s.IssueCode(name, role), "first key")
	require.NoError(s.T, err)
	return enrolled
}

// FetchHandset reads a handset.
func (s *Simulation) FetchHandset(name string) (directory.HandsetInfo, error) {
	return CallNode(
		s,
		func(n *node.Node, done func(directory.HandsetInfo, error)) { n.Directory.FetchHandset(name, done) },
	)
}

// ChangeHandsets returns the first error of changes.
func (s *Simulation) ChangeHandsets(changes ...directory.HandsetChange) error {
	return directory.FindError(CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeHandsets("olivia", changes, done)
	}))
}

// StartIsolatedRequest calls start on a server that is cut off as it does so. If baseGroup is not empty, the request
// has read the base of that group's range before. The client disconnects at once, which the server notices only if
// isAbandoned.
func (s *Simulation) StartIsolatedRequest(
	rangeID wire.RangeID, baseGroup string, isAbandoned bool, start func(*directoryservice.Service),
) (heal func()) {
	replicas, _ := s.ListVoters(rangeID)
	server := s.Servers[1+slices.IndexFunc(s.Servers[1:], func(other *sim.Server) bool {
		return !slices.Contains(replicas, other)
	})]
	hasEnded, arrivedAt := false, s.Now()
	service := server.Node.Directory.WithOrigin(directoryservice.Origin{
		IsAbandoned: func() bool { return hasEnded },
		GetAge:      func() time.Duration { return s.Now() - arrivedAt },
	})
	if baseGroup != "" {
		isDone := false
		server.Call(func() {
			service.ChangeGroups("dana", []directory.GroupChange{{Name: baseGroup}}, func([]directory.Outcome) { isDone = true })
		})
		require.True(s.T, s.RunUntil(func() bool { return isDone }, time.Minute))
	}
	outage := s.InjectServerFault(workload.ActionIsolate, server)
	server.Call(func() { start(service) })
	s.RunFor(100 * time.Millisecond)
	hasEnded = isAbandoned
	s.RunFor(time.Second)
	return func() {
		outage.End()
		s.RunFor(10 * time.Second)
	}
}
