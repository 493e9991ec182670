package replication

import (
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/base/wire"
)

// maxNamedPeerCount bounds the names in one description of a wait.
const maxNamedPeerCount = 8

// DescribeWait names the peers that have yet to confirm that they have replaced the copies here, or returns "".
func (s *Store) DescribeWait() string {
	peers := wire.SortedIDs(s.awaited.requests)
	if drain := s.repair.unreadableDrain; drain != nil {
		peers = append(peers, drain.unconfirmed...)
	}
	names := s.Overlay.ListServerNames(peers, func(peer wire.ID) bool { return !peer.IsZero() })
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
		return ""
	}
	if omittedCount := len(names) - maxNamedPeerCount; omittedCount > 0 {
		names = append(names[:maxNamedPeerCount], fmt.Sprintf("%d more", omittedCount))
	}
	return "recordings here may be lost or unreadable, and their replacement is not confirmed by " +
		strings.Join(names, ", ") + "; if that lasts, start, repair or remove each server that is down or has a failed store"
}
