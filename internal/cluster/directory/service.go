// Package directory stores groups, handsets, enrollment codes, revocations and the audit log in
// the replicated ranges, and tells connected handsets which groups and incidents they belong to.
//
// A group is stored in the range of its own ID, and is the authority on its members. A handset's
// record is stored in the range of the handset's ID, and has a copy of its memberships, which
// the group's range delivers through a replicated outbox.
//
// The package is deterministic and single-threaded. Every callback runs on the event loop,
// possibly before the method that received it returns.
package directory

import (
	"cmp"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// Service is one server's part of the directory. Its changes and queries work on any server.
type Service struct {
	*serverState
	origin Origin
}

// serverState is shared by a Service and the results of its WithOrigin.
type serverState struct {
	env      machine.Environment
	endpoint *transport.Endpoint
	overlay  *overlay.Overlay
	host     *replica.Host

	shards          map[wire.RangeID]*shard
	groupObservers  []func(groupID wire.ID)
	submitObservers []func(GroupChange)
	readAudit       func(audit.Filter, func(audit.Page, error))
	writeAudit      func(*wire.AuditRecord, func(error))
	auditObservers  []func(*wire.AuditRecord)
	// handleRetentionRaise may be nil.
	handleRetentionRaise func()

	outboxSender     *outboxSender
	repairer         *rollbackRepairer
	registrar        *registrar
	presenceCalls    *rpc.Table[*wire.PresenceRequest, *wire.PresenceResponse]
	listListeners    func(group wire.ID) []wire.ID
	revocations      *revocationCache
	serversValidFrom time.Time
}

// Stats is a snapshot of a Service's gauges.
type Stats struct {
	// Groups and OutboxEntries count the ranges that this server leads.
	Groups, OutboxEntries int
	RegisteredHandsets    int
	Revocations           int
}

// New returns a Service and registers its state machine. It must be called before host.Start.
func New(env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, host *replica.Host) *Service {
	s := &Service{serverState: &serverState{
		env: env, endpoint: endpoint, overlay: ring, host: host, shards: map[wire.RangeID]*shard{},
	}}
	s.outboxSender, s.repairer = newOutboxSender(s), newRollbackRepairer(s)
	s.registrar = newRegistrar(s)
	startRegistrarMonitor(s)
	s.initializePresenceCalls()
	s.revocations = newRevocationCache(s)
	host.Register(wire.ModuleDirectory, s.createShard)
	return s
}

// GetGroup returns the group from the local replica, or nil if there is no such group or replica.
func (s *Service) GetGroup(groupID wire.ID) *Group {
	if local := s.shards[s.findRange(groupID)]; local != nil {
		return local.groups[groupID]
	}
	return nil
}

// GroupRevision orders the states of one group, across deletions, restores and forced recoveries.
type GroupRevision struct{ Generation, Version uint64 }

// Compare returns a negative number if r is older than other, zero if they are equal, and otherwise a positive one.
func (r GroupRevision) Compare(other GroupRevision) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Version, other.Version))
}

// GetGroupRevisions returns the revision of the group that GetGroup returns, and that of its latest removal of a
// member, or zero values. Replicas that have applied the same entries return the same. A creation and a new
// generation count as removals.
func (s *Service) GetGroupRevisions(groupID wire.ID) (current, removal GroupRevision) {
	group := s.GetGroup(groupID)
	if group == nil {
		return current, removal
	}
	current = GroupRevision{s.shards[s.findRange(groupID)].replica.Generation(), group.Version}
	return current, GroupRevision{current.Generation, cmp.Or(group.removalVersion, group.Version)}
}

// ListLocalGroups returns the groups of the local replica of a range, in ring order. It needs no
// majority, so it can name the groups of a range that has none.
func (s *Service) ListLocalGroups(rangeID wire.RangeID) []*Group {
	if local := s.shards[rangeID]; local != nil {
		return listByID(local.groups)
	}
	return nil
}

// OnGroupSubmit adds an observer of the changes that this server submits. They may still fail.
func (s *Service) OnGroupSubmit(observer func(GroupChange)) {
	s.submitObservers = append(s.submitObservers, observer)
}

// OnGroupChange adds an observer that runs on every replica after a group was created, changed,
// deleted or restored from a snapshot.
func (s *Service) OnGroupChange(observer func(groupID wire.ID)) {
	s.groupObservers = append(s.groupObservers, observer)
}

// Stats returns the current gauges.
func (s *Service) Stats() Stats {
	stats := Stats{RegisteredHandsets: len(s.registrar.bindings), Revocations: len(s.revocations.entries)}
	for _, local := range s.shards {
		if local.replica.IsLeader() {
			stats.Groups += len(local.groups)
			stats.OutboxEntries += local.outbox.countEntries()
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

func (s *Service) findRange(id wire.ID) wire.RangeID { return id.Range(s.overlay.RangeCount()) }
