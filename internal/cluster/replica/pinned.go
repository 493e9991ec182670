package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/cluster/storage"
)

// A pinned range is an ordinary Raft group whose placement is limited to one site or to one server. That of a site can
// be founded in a running overlay (spec/founding.pml). server_range.go has the rules for that of a server.

// pinnedReadinessTimeout bounds how long after the start a pinned replica delays readiness. A fallback group that
// has lost its majority must not take a server out of normal service.
const pinnedReadinessTimeout = 10 * time.Second

// siteRangeStallTimeout outlasts an election, and the restart of a voter's process.
const siteRangeStallTimeout = 10 * time.Second

// ErrPinningRefused is wrapped by the errors that name an unmet precondition of the founding or the recovery of a
// pinned range.
var ErrPinningRefused = errors.New("nothing was changed")

// InitializePinnedRange adds the replica of the founder self to a disk that InitializeDisk has just written. All other
// arguments must be the same for each of voters. Tokens start above createdAt, and so above a replaced overlay's.
func InitializePinnedRange(
	disk storage.Disk, self wire.ID, rangeCount int, group string, voters []wire.ID, createdAt time.Time,
	initialModules ...*wire.RangeModuleState,
) error {
	generation := uint64(max(createdAt.Unix(), 1))
	first := position{term: generation, index: 1}
	initial := snapshot{last: first, configuration: newConfiguration(generation, first, voters), modules: initialModules}
	batch := &storage.Batch{Sync: true}
	putFirstReplica(batch, disk, self, wire.GetPinnedRange(group), rangeCount, initial)
	return disk.Commit(batch)
}

// SetPinnedState sets the source of the state with which the range of a fallback group starts, also after its loss.
func (h *Host) SetPinnedState(encode func(group string, entropy io.Reader) ([]*wire.RangeModuleState, error)) {
	h.encodePinnedState = encode
}

// setRange stores or, with a nil r, removes the local replica of a range.
func (h *Host) setRange(rangeID wire.RangeID, r *Range) {
	if !rangeID.IsPinned() {
		h.ranges[rangeID] = r
		return
	}
	// A new slice, because the sweep deletes replicas while it iterates.
	isReplaced := func(other *Range) bool { return other.id == rangeID }
	h.pinnedRanges = slices.DeleteFunc(slices.Clone(h.pinnedRanges), isReplaced)
	if r != nil {
		h.pinnedRanges = append(h.pinnedRanges, r)
	}
}

func (h *Host) findPinnedRange(rangeID wire.RangeID) *Range {
	if index := slices.IndexFunc(h.pinnedRanges, func(r *Range) bool { return r.id == rangeID }); index >= 0 {
		return h.pinnedRanges[index]
	}
	return nil
}

func (h *Host) getSiteRange() wire.RangeID { return wire.GetSiteRange(h.overlay.Self().Site) }

// PinRange founds the range of the overlay's SelectFallbackGroup(site), from any server, unless it exists. Every server
// of the site must answer.
func (h *Host) PinRange(site string, done func(error)) {
	group, servers := h.overlay.SelectFallbackGroup(site), h.overlay.ListPinnedServers(wire.GetSiteRange(site))
	founderIndex := slices.IndexFunc(servers, h.canLead)
	switch {
	case h.overlay.HasPinnedRange(group):
		done(nil)
	case founderIndex < 0:
		done(fmt.Errorf("site %q has no active server that answers: %w", site, ErrPinningRefused))
	default:
		request := newRequest(wire.GetPinnedRange(group), wire.RangeOperation_RANGE_OPERATION_FOUND, 0, nil)
		h.callServer(servers[founderIndex], request, RequestTimeout, func(result []byte, err error) {
			switch {
			case err != nil:
				done(h.newSilenceError(servers[founderIndex : founderIndex+1]))
			case len(result) > 0:
				done(h.newSilenceError(splitIDs(result)))
			default:
				done(nil)
			}
		})
	}
}

func splitIDs(concatenated []byte) (ids []wire.ID) {
	for encoded := range slices.Chunk(concatenated, wire.IDSize) {
		ids = append(ids, wire.ParseID(encoded))
	}
	return ids
}

func (h *Host) newSilenceError(servers []wire.ID) error {
	return fmt.Errorf("%s did not answer, and may serve the fallback group; start or remove each: %w",
		strings.Join(h.overlay.ListServerNames(servers, nil), ", "), ErrPinningRefused)
}

// foundRange creates the first replica of this site's range if no server of the site has one, or is founding it too.
// The result lists those that did not say so.
func (h *Host) foundRange(rangeID wire.RangeID, respond func(silentServers []byte, err error)) {
	if rangeID == h.getServerRange() {
		h.foundServerRange(rangeID, func(err error) { respond(nil, err) })
		return
	}
	if rangeID != h.getSiteRange() || h.isFounding || !h.overlay.IsJoined() {
		respond(nil, ErrNotLeader)
		return
	}
	h.isFounding = true
	var silentServers []byte
	hasReplica := false
	peers := slices.DeleteFunc(h.overlay.ListPinnedServers(rangeID), func(id wire.ID) bool { return id == h.selfID })
	rpc.VisitAll(peers, func(peer wire.ID, finish func()) {
		request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_INSPECT, 0, nil)
		h.callServer(peer, request, inspectionTimeout, func(report []byte, err error) {
			if hasReplica = hasReplica || len(report) > 0; err != nil {
				silentServers = append(silentServers, peer[:]...)
			}
			finish()
		})
	}, func() {
		switch h.isFounding = false; {
		case hasReplica || len(h.overlay.LocateRange(rangeID).Replicas) > 0 || h.GetRange(rangeID) != nil:
			respond(nil, nil)
		case len(silentServers) > 0:
			respond(silentServers, nil)
		default:
			h.beginGeneration(rangeID, func(err error) { respond(nil, err) })
		}
	})
}

// beginGeneration makes this server the only voter of a new generation. The controller of that waits for the leases
// of earlier ones, and continues above their tokens.
func (h *Host) beginGeneration(rangeID wire.RangeID, done func(error)) uint64 {
	published := h.overlay.LocateRange(rangeID)
	if old := h.GetRange(rangeID); old != nil {
		published.Generation = max(published.Generation, old.Generation())
	}
	generation := h.computeNextGeneration(published.Generation)
	h.rebuildRange(rangeID, mustMarshal(&wire.RangeRebuild{
		Generation: generation, Term: max(published.Term+1, generation),
	}), done)
	return generation
}

// isSoleVoter reports whether no peer can tell this replica what its disk has lost.
func (c configuration) isSoleVoter(replicaID uint64) bool {
	voters := c.listVoters()
	return len(voters) == 1 && voters[0].id == replicaID
}

// findOwnFallbackGroup returns the group of rangeID if that is pinned to this server or its site, or the empty string.
func (h *Host) findOwnFallbackGroup(rangeID wire.RangeID) string {
	self := h.overlay.Self()
	for _, group := range []string{wire.FormatFallbackGroup(self.Site), h.overlay.GetServerFallbackGroup(self.Name)} {
		if wire.GetPinnedRange(group) == rangeID {
			return group
		}
	}
	return ""
}

// isSurplusPinnedVoter reports whether a pinned range must drop m if its placement lacks m: a founder, or a voter from
// the time when the range had too few servers of its own.
func (r *Range) isSurplusPinnedVoter(m member) bool {
	record, _ := r.host.overlay.GetMember(m.server)
	return r.id.IsPinned() && (wire.GetSiteRange(record.Site) != r.id || !record.IsFailed && r.canAcknowledge(m))
}

// assessSiteRanges updates majorityLostAt.
func (h *Host) assessSiteRanges() {
	for _, rangeID := range h.overlay.ListPinnedRanges() {
		r := h.GetRange(rangeID)
		hasMajority := r != nil && r.IsCurrent() && r.hasLiveLeader() && r.configuration.hasQuorum(r.isReachable)
		if hasMajority || rangeID.IsPinnedToServer() || r == nil && !h.isPublishedVoter(rangeID) {
			delete(h.majorityLostAt, rangeID)
		} else if h.majorityLostAt[rangeID] == 0 {
			h.majorityLostAt[rangeID] = h.env.Scheduler.Now()
		}
	}
}

// IsRangeStalled reports whether the range of a site counts on this server, and has long had no majority. The server's
// drain does not wait for such a range. If it is that of its own site, the server runs a fallback group of its own.
func (h *Host) IsRangeStalled(rangeID wire.RangeID) bool {
	lostAt := h.majorityLostAt[rangeID]
	return lostAt != 0 && h.env.Scheduler.Since(lostAt) >= siteRangeStallTimeout
}

// isAwaitedByDrain is false for a pinned range that cannot hand over. It holds only a floor.
func (h *Host) isAwaitedByDrain(rangeID wire.RangeID) bool {
	return !rangeID.IsPinnedToServer() && !h.IsRangeStalled(rangeID)
}

// isAwaitingPinnedReplica reports whether a rolling restart must wait, because the other voters of this site's range
// count on this server.
func (h *Host) isAwaitingPinnedReplica() bool {
	r := h.GetRange(h.getSiteRange())
	if r == nil || h.env.Scheduler.Since(h.startedAt) >= pinnedReadinessTimeout {
		return false
	}
	voters := r.configuration.listVoters()
	return len(voters) > 1 && !slices.ContainsFunc(voters, func(m member) bool { return !r.isReachable(m) }) &&
		(!r.IsCurrent() || !r.mayVoteForSelf())
}

// hasPinnedReplica reports whether a drain must wait for a pinned range that has a replica here, or counts on one.
func (h *Host) hasPinnedReplica() bool {
	return slices.ContainsFunc(h.pinnedRanges, func(r *Range) bool { return h.isAwaitedByDrain(r.id) }) ||
		slices.ContainsFunc(h.overlay.ListPinnedRanges(), func(rangeID wire.RangeID) bool {
			return h.isAwaitedByDrain(rangeID) && h.overlay.LocateRange(rangeID).HasReplica(h.selfID)
		})
}

// selectPinnedSurvivor returns the server on which a forced recovery rebuilds a pinned range. Such a range is meant
// to serve beyond a partition, so it refuses while any server is silent that has not been removed.
func (s *survey) selectPinnedSurvivor(survivor wire.ID) (wire.ID, error) {
	ring := s.host.overlay
	silentServers := slices.DeleteFunc(wire.SortedIDs(s.hasAnswered), func(server wire.ID) bool {
		record, _ := ring.GetMember(server)
		return s.hasAnswered[server] || record.State == overlay.StateLeft
	})
	if len(silentServers) > 0 {
		return wire.ID{}, s.host.newSilenceError(silentServers)
	}
	servers := slices.DeleteFunc(ring.ListPinnedServers(s.rangeID), func(id wire.ID) bool { return !s.hasAnswered[id] })
	if len(servers) == 0 || !slices.Contains(ring.ListPinnedRanges(), s.rangeID) {
		return wire.ID{}, fmt.Errorf("the site has no server, or no fallback group that its servers share: %w",
			ErrPinningRefused)
	}
	return cmp.Or(survivor, servers[0]), nil
}
