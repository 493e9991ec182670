package overlay

import (
	"encoding/binary"
	"slices"

	"ringtalk/internal/base/wire"
)

// ReplicaCount is the number of voters of a range, given enough servers.
const ReplicaCount = 3

// The ring is cut into 2^sectorBits equal sectors. Every server has one virtual node in each, at an
// offset computed from its Node-ID. A lookup is therefore one pass over the members, and no table
// of virtual nodes is stored or rebuilt (journal/overlay.md).
const (
	sectorBits = 10
	sectorSize = 1 << (64 - sectorBits)
)

// ring is a list of members ordered by ID.
type ring []*memberEntry

// findIndex returns the index of the first member whose ID is not below id, or len(r).
func (r ring) findIndex(id wire.ID) int {
	index, _ := slices.BinarySearchFunc(r, id, func(entry *memberEntry, id wire.ID) int { return entry.ID.Compare(id) })
	return index
}

// listFollowing returns the first count members from id, in order of Node-ID, that satisfy isEligible.
func (r ring) listFollowing(id wire.ID, count int, isEligible func(*memberEntry) bool) (entries []*memberEntry) {
	for offset, start := 0, r.findIndex(id); offset < len(r) && len(entries) < count; offset++ {
		if entry := r[(start+offset)%len(r)]; isEligible(entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// mixBits is the finalizer of SplitMix64. Placement depends on it, so it must never change.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func getPosition(id *wire.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// measureDistance returns the clockwise distance from position to the next virtual node of server.
func measureDistance(position uint64, server *wire.ID) uint64 {
	seed := getPosition(server)
	sectorStart, offset := position&^(sectorSize-1), position&(sectorSize-1)
	if nodeOffset := mixBits(seed+sectorStart) >> sectorBits; nodeOffset >= offset {
		return nodeOffset - offset
	}
	return sectorSize - offset + mixBits(seed+sectorStart+sectorSize)>>sectorBits
}

// findSuccessors returns the first count distinct members after position that satisfy isEligible.
func (r ring) findSuccessors(position uint64, count int, isEligible func(*memberEntry) bool) []*memberEntry {
	count = min(count, len(r))
	if count <= 0 {
		return nil
	}
	successors, distances := make([]*memberEntry, 0, count+1), make([]uint64, 0, count+1)
	for _, entry := range r {
		distance := measureDistance(position, &entry.ID)
		if (len(distances) == count && distance >= distances[count-1]) || !isEligible(entry) {
			continue
		}
		index, _ := slices.BinarySearch(distances, distance)
		length := min(count, len(distances)+1)
		distances = slices.Insert(distances, index, distance)[:length]
		successors = slices.Insert(successors, index, entry)[:length]
	}
	return successors
}

func (r ring) placeRange(rangeID wire.RangeID, rangeCount int) []wire.ID {
	position := uint64(rangeID) * (^uint64(0) / uint64(rangeCount))
	if rangeID.IsPinned() {
		if servers := r.placeSiteRange(rangeID, position); servers != nil {
			return servers
		}
	}
	return r.placeReplicas(position)
}

// placeReplicas returns the responsible peer of position and its successors: in distinct sites for as long as
// an unused site remains, then on distinct hosts, and never two with one host name.
func (r ring) placeReplicas(position uint64) []wire.ID {
	servers, placed := make([]wire.ID, 0, ReplicaCount), make([]*Member, 0, ReplicaCount)
	for _, sharesDomain := range []func(a, b *Member) bool{
		func(a, b *Member) bool { return a.Site == b.Site },
		func(a, b *Member) bool { return a.SharesHost(b) },
		func(_, _ *Member) bool { return false },
	} {
		isEligible := func(entry *memberEntry) bool {
			return entry.isPlaceable() && !slices.ContainsFunc(placed, func(other *Member) bool {
				return other.ID == entry.ID || sharesDomain(other, &entry.Member) || other.sharesHostName(&entry.Member)
			})
		}
		for len(servers) < ReplicaCount {
			next := r.findSuccessors(position, 1, isEligible)
			if len(next) == 0 {
				break
			}
			servers, placed = append(servers, next[0].ID), append(placed, &next[0].Member)
		}
	}
	return slices.Clip(servers)
}

// PlaceRange returns where the replicas of the range should be, the preferred leader first. It
// includes stopping servers and servers that are down within the hold-down period, so a restart
// moves nothing. It has fewer than ReplicaCount elements only if too few servers are eligible.
// The caller must not modify the result.
func (o *Overlay) PlaceRange(rangeID wire.RangeID) []wire.ID {
	if rangeID.IsPinnedToServer() && o.pinnedDescriptors[rangeID] != nil && !o.isMovedByVersion4(rangeID) {
		return o.placeServerRange(rangeID)
	}
	servers, isCached := o.placements[rangeID]
	if !isCached && (int(rangeID) < o.config.RangeCount || o.pinnedDescriptors[rangeID] != nil) {
		servers = o.ring.placeRange(rangeID, o.config.RangeCount)
		o.placements[rangeID] = servers
	}
	return servers
}

// PlaceRanges returns PlaceRange of every range for an overlay of exactly members, of which it
// reads Name, Site, Address, State and IsFailed. Overlay initialization uses it for the first replicas.
func PlaceRanges(members []Member, rangeCount int) [][]wire.ID {
	founders := buildFounderRing(members)
	placements := make([][]wire.ID, rangeCount)
	for index := range placements {
		placements[index] = founders.placeRange(wire.RangeID(index), rangeCount)
	}
	return placements
}

func buildFounderRing(members []Member) (founders ring) {
	for _, member := range members {
		member.ID = wire.ServerID(member.Name)
		founders = slices.Insert(founders, founders.findIndex(member.ID), &memberEntry{Member: member})
	}
	return founders
}

// CountMembers returns the number of known servers, in any state.
func (o *Overlay) CountMembers() int { return len(o.ring) }

// ListSuccessors returns up to count distinct active servers of site that are not known to be
// down, in ring order from position. An empty site matches every site.
func (o *Overlay) ListSuccessors(position wire.ID, site string, count int) []Member {
	return o.ListSuccessorsWhere(position, site, count, o.IsAlive)
}

// ListSuccessorsWhere is ListSuccessors with isEligible in place of IsAlive.
func (o *Overlay) ListSuccessorsWhere(
	position wire.ID, site string, count int, isEligible func(wire.ID) bool,
) []Member {
	entries := o.ring.findSuccessors(getPosition(&position), count, func(entry *memberEntry) bool {
		return (site == "" || entry.Site == site) && entry.State == StateActive && isEligible(entry.ID)
	})
	members := make([]Member, len(entries))
	for index, entry := range entries {
		members[index] = entry.Member
	}
	return members
}
