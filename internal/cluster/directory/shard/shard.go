package shard

import (
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
)

// Shard is this server's replica of the directory in one range.
type Shard struct {
	*state.State
	Replica *replica.Range
	// PublishedGeneration is the latest one in which the revocation list was found to agree with the records.
	PublishedGeneration uint64
	// CorrectedGeneration is the latest one in which this server saw the first corrections of the groups.
	CorrectedGeneration uint64
	// GroupCorrections has that generation for the groups that were corrected earlier than the others.
	GroupCorrections map[wire.ID]uint64

	env machine.Environment
	// isProposingReceipts is set while a proposal of outbox receipts is pending.
	isProposingReceipts bool
}

// AddShard returns the empty replica of r, which replaces any other in c.Shards.
func (c *Client) AddShard(r *replica.Range) *Shard {
	c.Shards[r.ID()] = &Shard{State: state.New(c.Overlay.RangeCount()), Replica: r, env: c.Env}
	return c.Shards[r.ID()]
}

// NewRevision qualifies one of the state's versions with the range's generation.
func (s *Shard) NewRevision(version uint64) *wire.DirectoryRevision {
	return &wire.DirectoryRevision{Generation: s.Replica.Generation(), Version: version}
}

// GetRollback returns the record of the range's latest restore or forced recovery, or nil.
func (s *Shard) GetRollback() *wire.Rollback {
	if s.Replica.ID().IsPinned() {
		return nil // Its directory never changes.
	}
	return s.ComputeRollback(s.Replica.Generation(), s.env.WallClock().UnixMilli())
}

// NeedsRepair reports whether this server leads the range, and its rollback is not repaired yet.
func (s *Shard) NeedsRepair() bool {
	return s.Replica.IsLeader() && state.IsRepairPending(s.GetRollback())
}

// AwaitsCorrection reports whether group has not yet been compared with the recent audit entries.
func (s *Shard) AwaitsCorrection(group wire.ID) bool {
	return s.Replica.Generation() > max(s.CorrectedGeneration, s.GroupCorrections[group]) && s.NeedsRepair()
}
