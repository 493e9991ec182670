package directorytest

import (
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/node"
)

// MarkOverlayReplaced returns a function that gives the role of an operator's certificate from the replaced overlay.
func (s *Simulation) MarkOverlayReplaced() (getEarlierRole func(name string) identity.Role) {
	replacedAt := s.Servers[0].Node.Endpoint.Credentials().IssuedAt.Add(-time.Millisecond)
	for _, server := range s.Servers {
		server.Node.Directory.RevokeServersBefore(replacedAt)
	}
	return func(name string) identity.Role {
		return s.Servers[1].Node.Directory.GetRole(identity.Identity{
			ID: wire.HandsetID(
				name,
			),
			Kind:     identity.KindHandset,
			Name:     name,
			Role:     identity.RoleOperator,
			IssuedAt: replacedAt.Add(-time.Minute),
		})
	}
}

// BackUpGroup returns a function that restores the group's range, corrected by the audit log.
func (s *Simulation) BackUpGroup(group string) (restoreGroup func(hasTypedEntries bool)) {
	rangeID := wire.GroupID(group).Range(SimulatedRangeCount)
	snapshot, err := CallNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
	require.NoError(s.T, err)
	return func(hasTypedEntries bool) {
		page, err := CallNode(s, func(n *node.Node, done func(audit.Page, error)) {
			n.Audit.FetchPage(audit.Filter{Limit: 100}, done)
		})
		require.NoError(s.T, err)
		var history restore.AccessHistory
		for _, entry := range page.Entries {
			if hasTypedEntries {
				entry.Detail = ""
			} else {
				entry.Members = nil
			}
			history.AddAuditEntry(entry)
		}
		corrected, _, err := history.CorrectSnapshot(snapshot, restore.Import{
			Time: page.Entries[0].Time.Add(time.Second), IsHistoryComplete: true,
			ClusterVersion: s.Servers[0].Node.Overlay.ClusterVersion(),
		})
		require.NoError(s.T, err)
		_, err = CallNode(s, func(n *node.Node, done func(bool, error)) {
			n.Host.ImportRange(rangeID, corrected, func(err error) { done(true, err) })
		})
		require.NoError(s.T, err)
	}
}

// ExportRange returns a snapshot of a range.
func (s *Simulation) ExportRange(rangeID wire.RangeID) []byte {
	snapshot, err := CallNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
	require.NoError(s.T, err)
	return snapshot
}

// ImportRange replaces a range with an uncorrected snapshot.
func (s *Simulation) ImportRange(rangeID wire.RangeID, snapshot []byte) {
	_, err := CallNode(s, func(n *node.Node, done func(bool, error)) {
		n.Host.ImportRange(rangeID, snapshot, func(err error) { done(true, err) })
	})
	require.NoError(s.T, err)
}

// BackUpRanges returns a function that restores one range to its present state.
func (s *Simulation) BackUpRanges() (restoreRange func(wire.RangeID)) {
	var snapshots [][]byte
	for rangeID := range wire.RangeID(SimulatedRangeCount) {
		snapshots = append(snapshots, s.ExportRange(rangeID))
	}
	return func(rangeID wire.RangeID) { s.ImportRange(rangeID, snapshots[rangeID]) }
}
