package directory

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// revocationRange stores the revocation list.
const revocationRange wire.RangeID = 0

const (
	// revocationPushInterval is how often a replica of revocationRange announces the list to the
	// servers that have not confirmed it.
	revocationPushInterval = 500 * time.Millisecond
	// revocationPushDelay lets changes in quick succession share one announcement.
	revocationPushDelay = 20 * time.Millisecond
	// Every server compares its list with a random server's, at intervals that double from the
	// minimum after its start. So it learns the list even while revocationRange is unreachable.
	minRevocationGossipInterval = 50 * time.Millisecond
	maxRevocationGossipInterval = 30 * time.Second
	// storedListGracePeriod is how long a restarted server may need to replace an outdated stored list.
	storedListGracePeriod = 5 * time.Second
	// maxExpiryCheckInterval bounds how late an expiry is noticed after a step of the wall clock.
	maxExpiryCheckInterval = 30 * time.Second
	// A server stores at most maxRepairBatchSize lost entries in a range per revocationRepairInterval.
	revocationRepairInterval = time.Second
	maxRepairBatchSize       = 2000
)

// RevocationSaveDelay combines the writes of the stored list for the changes of a batch.
const RevocationSaveDelay = 100 * time.Millisecond

// ExportRevocations encodes this server's revocation list for RestoreRevocations.
func (s *Service) ExportRevocations() []byte {
	return marshal(encodeDifference(s.revocations.entries, s.revocations.revision, nil))
}

// RestoreRevocations adopts the list of the previous run. Newer entries replace its own.
func (s *Service) RestoreRevocations(encoded []byte) error {
	var list wire.RevocationList
	if err := proto.Unmarshal(encoded, &list); err != nil {
		return err
	}
	s.revocations.mergeList(&list)
	// The stored revision had its time to spread in the previous run.
	s.endpoint.RaiseStamp(encodeStamp(s.revocations.revision))
	s.revocations.provisionalUntil = s.env.Scheduler.Now().Add(storedListGracePeriod)
	return nil
}

// revocationCache is this server's copy of the revocation list. Two servers that exchange their
// revisions both end up with the later list. An entry is only ever replaced by a later one. If the list
// lacks it, as after a restore, it is kept as unlisted, with a ListVersion of zero, and stored again.
type revocationCache struct {
	service  *Service
	revision *wire.DirectoryRevision
	entries  map[wire.ID]*wire.Revocation
	// confirmed holds the revision that each server last reported.
	confirmed      map[wire.ID]*wire.DirectoryRevision
	pushTimer      *clock.Timer
	gossipTimer    *clock.Timer
	gossipInterval time.Duration
	observers      []func()
	repairTimer    *clock.Timer
	expiryTimer    *clock.Timer
	// serverVersion is the highest version among the entries of servers.
	serverVersion uint64
	// provisionalUntil is the end of the grace period of a restored list.
	provisionalUntil clock.Time
	nextCatchUpAt    clock.Time
}

func newRevocationCache(service *Service) *revocationCache {
	c := &revocationCache{
		service:        service,
		entries:        map[wire.ID]*wire.Revocation{},
		confirmed:      map[wire.ID]*wire.DirectoryRevision{},
		gossipInterval: minRevocationGossipInterval,
	}
	c.pushTimer = service.env.Scheduler.NewTimer(c.pushList)
	c.repairTimer = service.env.Scheduler.NewTimer(c.repairRanges)
	c.expiryTimer = service.env.Scheduler.NewTimer(c.closeRefusedSessions)
	c.gossipTimer = service.env.Scheduler.AfterFunc(0, c.gossipRevision)
	transport.HandleProto(service.endpoint, wire.KindRevocationStatus, transport.FromServers, c.handleStatus)
	transport.HandleProto(service.endpoint, wire.KindRevocationList, transport.FromServers, c.handleList)
	service.overlay.OnMemberChange(func(server wire.ID) {
		// The server may have restarted and lost its copy.
		delete(c.confirmed, server)
		c.schedulePush()
	})
	service.endpoint.SetStampCheck(c.checkStamp)
	return c
}

func (c *revocationCache) schedulePush() {
	c.pushTimer.ResetIfEarlier(c.service.env.Scheduler.Now().Add(revocationPushDelay))
}

// pushList takes the list from the local replica, if there is one, and announces it.
func (c *revocationCache) pushList() {
	local := c.service.shards[revocationRange]
	if local == nil {
		return
	}
	if revision := local.newRevision(local.revocationsVersion); revision.IsAfter(c.revision) {
		c.adoptList(encodeDifference(local.revocations, revision, c.revision))
	}
	for _, server := range c.service.overlay.ListPeers() {
		if c.revision.IsAfter(c.confirmed[server]) {
			c.requestStatus(server)
			c.pushTimer.ResetAfter(revocationPushInterval)
		}
	}
}

func (c *revocationCache) gossipRevision() {
	env := c.service.env
	if servers := c.service.overlay.ListPeers(); len(servers) > 0 {
		c.requestStatus(servers[env.Random.IntN(len(servers))])
	}
	c.gossipTimer.ResetAfter(env.AddJitter(c.gossipInterval))
	c.gossipInterval = min(2*c.gossipInterval, maxRevocationGossipInterval)
}

func (c *revocationCache) newStatus(expectsResponse bool) *wire.RevocationStatus {
	return &wire.RevocationStatus{Revision: c.revision, ExpectsResponse: expectsResponse}
}

func (c *revocationCache) requestStatus(server wire.ID) {
	c.service.overlay.SendProto(server, wire.KindRevocationStatus, c.newStatus(true))
}

func (c *revocationCache) handleStatus(session *transport.Session, status *wire.RevocationStatus) {
	c.confirmed[session.Peer().ID] = status.Revision
	if c.revision.IsAfter(status.Revision) {
		session.SendProto(wire.KindRevocationList, encodeDifference(c.entries, c.revision, status.Revision))
	} else if status.ExpectsResponse {
		session.SendProto(wire.KindRevocationStatus, c.newStatus(false))
	}
}

// encodeDifference returns the entries of a list at revision that a server with the base revision lacks.
func encodeDifference(
	entries map[wire.ID]*wire.Revocation, revision, base *wire.DirectoryRevision,
) *wire.RevocationList {
	list := &wire.RevocationList{Revision: revision}
	if base.GetGeneration() == revision.GetGeneration() {
		list.BaseVersion = base.GetVersion()
	}
	for _, revocation := range entries {
		if revocation.ListVersion > list.BaseVersion || revocation.ListVersion == 0 {
			list.Revocations = append(list.Revocations, revocation)
		}
	}
	slices.SortFunc(list.Revocations, compareRevocations)
	return list
}

func (c *revocationCache) handleList(session *transport.Session, list *wire.RevocationList) {
	c.adoptList(list)
	session.SendProto(wire.KindRevocationStatus, c.newStatus(false))
}

// adoptList merges a list that may have news for this server.
func (c *revocationCache) adoptList(list *wire.RevocationList) {
	s := c.service
	previous := s.ResolveRetention(RetentionDefault)
	if c.mergeList(list); s.ResolveRetention(RetentionDefault) > previous && s.handleRetentionRaise != nil {
		s.handleRetentionRaise()
	}
}

func (c *revocationCache) mergeList(list *wire.RevocationList) {
	isComplete := list.BaseVersion == 0
	hasBase := list.Revision.GetGeneration() == c.revision.GetGeneration() &&
		list.BaseVersion <= c.revision.GetVersion()
	isAdvancing := list.Revision.IsAfter(c.revision) && (isComplete || hasBase)
	if isAdvancing && isComplete {
		for id, revocation := range c.entries {
			c.entries[id] = copyAsUnlisted(revocation)
		}
	}
	isChanged := isAdvancing
	for _, revocation := range list.Revocations {
		id := wire.HandsetID(revocation.Handset)
		if knownVersion := c.entries[id].GetVersion(); isAdvancing && revocation.Version >= knownVersion {
			c.entries[id] = revocation
		} else if revocation.Version > knownVersion {
			c.entries[id], isChanged = copyAsUnlisted(revocation), true
		}
		if strings.HasPrefix(revocation.Handset, serverEntryPrefix) {
			c.serverVersion = max(c.serverVersion, revocation.Version)
		}
	}
	if isAdvancing {
		c.revision, c.provisionalUntil = list.Revision, 0
		c.scheduleStamp()
	}
	if isChanged {
		for _, observer := range c.observers {
			observer()
		}
		c.closeRefusedSessions()
		c.scheduleRepair()
		// A neighbor may be cut off from the replicas of revocationRange, and still forward other groups.
		c.service.overlay.SendToNeighbors(wire.KindRevocationStatus, c.newStatus(true))
	}
}

func copyAsUnlisted(revocation *wire.Revocation) *wire.Revocation {
	unlisted := proto.CloneOf(revocation)
	unlisted.ListVersion = 0
	return unlisted
}

// closeRefusedSessions enforces the list, and runs again at its next expiry.
func (c *revocationCache) closeRefusedSessions() {
	c.service.endpoint.CloseSessions(func(peer identity.Identity) bool { return c.service.Authorize(peer) != nil })
	now := c.service.overlay.GetRingTime()
	nextMillis := int64(math.MaxInt64)
	for _, revocation := range c.entries {
		if revocation.ExpiresAtMs > now.UnixMilli() {
			nextMillis = min(nextMillis, revocation.ExpiresAtMs)
		}
	}
	if nextMillis != math.MaxInt64 {
		c.expiryTimer.ResetAfter(min(time.UnixMilli(nextMillis).Sub(now), maxExpiryCheckInterval))
	}
}

func (c *revocationCache) scheduleRepair() {
	if !c.repairTimer.IsArmed() {
		c.repairTimer.ResetAfter(c.service.env.AddJitter(revocationRepairInterval))
	}
}

// repairRanges stores again what the ranges have lost: unlisted entries in the list, and any entry in
// its handset's record, if this server leads that range. It repeats until nothing is missing.
func (c *revocationCache) repairRanges() {
	s := c.service
	var unlisted []*wire.Revocation
	missingByRange := map[wire.RangeID][]*wire.Revocation{}
	for id, revocation := range c.entries {
		if revocation.ListVersion == 0 {
			unlisted = append(unlisted, revocation)
		}
		rangeID := s.findRange(id)
		local := s.shards[rangeID]
		isRecoveredLeader := local != nil && local.replica.IsLeader() && local.replica.Generation() > 0
		isHandset := !strings.HasPrefix(revocation.Handset, settingEntryPrefix)
		if isRecoveredLeader && isHandset && local.isMissingFromRecord(revocation) {
			missingByRange[rangeID] = append(missingByRange[rangeID], revocation)
		}
	}
	for _, rangeID := range slices.Sorted(maps.Keys(missingByRange)) {
		command := &wire.DirectoryCommand{KnownRevocations: selectRepairBatch(missingByRange[rangeID])}
		s.storeCommand(rangeID, command, func(*wire.DirectoryResult, error) { c.scheduleRepair() })
	}
	for _, local := range s.shards {
		if generation := local.replica.Generation(); local.replica.IsLeader() && generation > local.publishedGeneration {
			missing := local.listUnpublishedAccess(c.entries)
			if len(missing) == 0 {
				missing = s.listMissingRolesEntry(local.replica.ID())
			}
			if unlisted = append(unlisted, missing...); len(missing) == 0 {
				local.publishedGeneration = generation
			}
		}
	}
	if len(unlisted) > 0 {
		s.storeRevocations(selectRepairBatch(unlisted), func(error) { c.scheduleRepair() })
	}
}

func selectRepairBatch(revocations []*wire.Revocation) []*wire.Revocation {
	slices.SortFunc(revocations, compareRevocations)
	return revocations[:min(len(revocations), maxRepairBatchSize)]
}

func compareRevocations(a, b *wire.Revocation) int {
	return cmp.Or(strings.Compare(a.Handset, b.Handset), cmp.Compare(a.Version, b.Version))
}
