// Package directoryservice is one server's part of the directory: it submits changes, answers queries, and connects
// the ranges' state machines to the revocation list, the registrar and the repair of rollbacks.
package directoryservice

import (
	"cmp"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/cluster/directory/registrar"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/transport"
)

// Service is one server's part of the directory. Its changes and queries work on any server.
type Service struct {
	*shard.Client
	*revocation.List
	*registrar.Registrar
	*restore.Repairer
	*incident.Manager
	*serverState
	origin Origin
}

// serverState is shared by a Service and the results of its WithOrigin.
type serverState struct {
	groupObservers      []func(groupID wire.ID)
	submitObservers     []func(directory.GroupChange)
	computeAuditCutoff  func() time.Time
	auditReader         func(audit.Filter, func(audit.Page, error))
	writeAudit          func(*wire.AuditRecord, func(error))
	auditObservers      []func(*wire.AuditRecord)
	outboxSender        *shard.OutboxSender
	calls               callRequests
	callExpiryObservers []CallExpiryObserver
}

// Stats is a snapshot of a Service's gauges.
type Stats struct {
	// Groups and OutboxEntries count the ranges that this server leads.
	Groups, OutboxEntries int
	RegisteredHandsets    int
	// Calls counts the private calls of those ranges that have not expired.
	Calls       int
	Revocations int
}

// New returns a Service and registers its state machine. It must be called before host.Start.
func New(env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, host *replica.Host) *Service {
	s := &Service{serverState: &serverState{}}
	s.Client = &shard.Client{
		Env: env, Endpoint: endpoint, Overlay: ring, Host: host, Shards: map[wire.RangeID]*shard.Shard{},
		AddSettings: func(command *wire.DirectoryCommand) {
			command.ReplacesOverlay, command.DefaultRetention = !s.GetServersValidFrom().IsZero(), s.GetDefaultRetention()
		},
	}
	s.outboxSender, s.Registrar = shard.NewOutboxSender(s.Client), registrar.New(s.Client)
	s.List, s.Manager = revocation.NewList(s.Client), incident.NewManager(s.Client, s)
	s.Repairer = restore.NewRepairer(s.Client, s.List,
		func(filter audit.Filter, done func(audit.Page, error)) { s.auditReader(filter, done) })
	s.serveCalls()
	host.SetLostState(state.EncodeLostState)
	host.Register(wire.ModuleDirectory, s.createStateMachine)
	return s
}

// GetGroup returns the group from the local replica, or nil if there is no such group or replica.
func (s *Service) GetGroup(groupID wire.ID) *state.Group {
	if local := s.Shards[s.FindRange(groupID)]; local != nil {
		return local.FindGroup(groupID)
	}
	return nil
}

// GetGroupRevisions returns the revision of the group that GetGroup returns, and that of its latest removal of a
// member, or zero values. Replicas that have applied the same entries return the same. A creation and a new
// generation count as removals.
func (s *Service) GetGroupRevisions(groupID wire.ID) (current, removal directory.GroupRevision) {
	group := s.GetGroup(groupID)
	if group == nil {
		return current, removal
	}
	current = directory.GroupRevision{
		Generation: s.Shards[s.FindRange(groupID)].Replica.Generation(),
		Version:    group.Version,
	}
	return current, directory.GroupRevision{
		Generation: current.Generation,
		Version:    cmp.Or(group.RemovalVersion, group.Version),
	}
}

// ListLocalGroups returns the groups of the local replica of a range, in ring order. It needs no
// majority, so it can name the groups of a range that has none.
func (s *Service) ListLocalGroups(rangeID wire.RangeID) []*state.Group {
	if local := s.Shards[rangeID]; local != nil {
		return state.ListByID(local.Groups)
	}
	return nil
}

// OnGroupSubmit adds an observer of the changes that this server submits. They may still fail.
func (s *Service) OnGroupSubmit(observer func(directory.GroupChange)) {
	s.submitObservers = append(s.submitObservers, observer)
}

// OnGroupChange adds an observer that runs on every replica after a group was created, changed,
// deleted or restored from a snapshot.
func (s *Service) OnGroupChange(observer func(groupID wire.ID)) {
	s.groupObservers = append(s.groupObservers, observer)
}

// Stats returns the current gauges.
func (s *Service) Stats() Stats {
	stats := Stats{RegisteredHandsets: s.CountHandsets(), Revocations: s.CountEntries()}
	for _, local := range s.Shards {
		if local.Replica.IsLeader() && !local.Replica.ID().IsPinned() {
			stats.Groups += len(local.Groups)
			stats.Calls += len(local.Calls)
			stats.OutboxEntries += local.Outbox.CountEntries()
		}
	}
	return stats
}

func (s *Service) notifyGroupObservers(groupIDs []wire.ID) {
	for _, groupID := range groupIDs {
		for _, observer := range s.groupObservers {
			observer(groupID)
		}
	}
}
