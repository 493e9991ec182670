// Package revocation keeps every server's copy of the revocation list current, and authorizes peers by it.
// The list also carries the settings that every server needs without a majority.
package revocation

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
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/network/transport"
)

const (
	// revocationPushInterval is how often a replica of RevocationRange announces the list to the
	// servers that have not confirmed it.
	revocationPushInterval = 500 * time.Millisecond
	// revocationPushDelay lets changes in quick succession share one announcement.
	revocationPushDelay = 20 * time.Millisecond
	// Every server compares its list with a random server's, at intervals that double from the
	// minimum after its start. So it learns the list even while RevocationRange is unreachable.
	minRevocationGossipInterval = 50 * time.Millisecond
	maxRevocationGossipInterval = 30 * time.Second
	// storedListGracePeriod is how long a restarted server may need to replace an outdated stored list.
	storedListGracePeriod = 5 * time.Second
	// maxExpiryCheckInterval bounds how late an expiry is noticed after a step of the wall clock.
	maxExpiryCheckInterval = 30 * time.Second
	// A server stores at most MaxRepairBatchSize lost entries in a range per revocationRepairInterval.
	revocationRepairInterval = time.Second
	// MaxRepairBatchSize bounds the time for which one repair occupies the event loop of a replica.
	MaxRepairBatchSize = 2000
)

// SaveDelay combines the writes of the stored list for the changes of a batch.
const SaveDelay = 100 * time.Millisecond

// ExportRevocations encodes this server's revocation list for RestoreRevocations.
func (l *List) ExportRevocations() []byte {
	return wire.MustMarshal(encodeDifference(l.entries, l.revision, nil))
}

// RestoreRevocations adopts the list of the previous run. Newer entries replace its own.
func (l *List) RestoreRevocations(encoded []byte) error {
	var list wire.RevocationList
	if err := proto.Unmarshal(encoded, &list); err != nil {
		return err
	}
	l.mergeList(&list)
	// The stored revision had its time to spread in the previous run.
	l.Endpoint.RaiseStamp(encodeStamp(l.revision))
	l.provisionalUntil = l.Env.Scheduler.Now().Add(storedListGracePeriod)
	return nil
}

// List is this server's copy of the revocation list. Two servers that exchange their
// revisions both end up with the later list. An entry is only ever replaced by a later one. If the list
// lacks it, as after a restore, it is kept as unlisted, with a ListVersion of zero, and stored again.
type List struct {
	*shard.Client
	revision *wire.DirectoryRevision
	entries  map[wire.ID]*wire.Revocation
	// digests caches getDigests until entries changes.
	digests []uint64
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
	serversValidFrom time.Time
	// handleRetentionRaise may be nil.
	handleRetentionRaise func()
}

// NewList returns an empty List that starts to gossip.
func NewList(client *shard.Client) *List {
	l := &List{
		Client:         client,
		entries:        map[wire.ID]*wire.Revocation{},
		confirmed:      map[wire.ID]*wire.DirectoryRevision{},
		gossipInterval: minRevocationGossipInterval,
	}
	l.pushTimer = l.Env.Scheduler.NewTimer(l.pushList)
	l.repairTimer = l.Env.Scheduler.NewTimer(l.repairRanges)
	l.expiryTimer = l.Env.Scheduler.NewTimer(l.closeRefusedSessions)
	l.gossipTimer = l.Env.Scheduler.AfterFunc(0, l.gossipRevision)
	transport.HandleProto(l.Endpoint, wire.KindRevocationStatus, transport.FromServers, l.handleStatus)
	transport.HandleProto(l.Endpoint, wire.KindRevocationList, transport.FromServers, l.handleList)
	l.Overlay.OnMemberChange(func(server wire.ID) {
		// The server may have restarted and lost its copy.
		delete(l.confirmed, server)
		l.SchedulePush()
	})
	l.Endpoint.SetStampCheck(l.checkStamp)
	return l
}

// SchedulePush runs after a change of the local replica of state.RevocationRange.
func (l *List) SchedulePush() {
	l.pushTimer.ResetIfEarlier(l.Env.Scheduler.Now().Add(revocationPushDelay))
}

// pushList takes the list from the local replica, if there is one, and announces it.
func (l *List) pushList() {
	local := l.Shards[state.RevocationRange]
	if local == nil {
		return
	}
	if revision := local.NewRevision(local.RevocationsVersion); revision.IsAfter(l.revision) {
		l.adoptList(encodeDifference(local.Revocations, revision, l.revision))
	}
	for _, server := range l.Overlay.ListPeers() {
		if l.revision.IsAfter(l.confirmed[server]) {
			l.requestStatus(server)
			l.pushTimer.ResetAfter(revocationPushInterval)
		}
	}
}

func (l *List) gossipRevision() {
	env := l.Env
	if servers := l.Overlay.ListPeers(); len(servers) > 0 {
		l.requestStatus(servers[env.Random.IntN(len(servers))])
	}
	l.gossipTimer.ResetAfter(env.AddJitter(l.gossipInterval))
	l.gossipInterval = min(2*l.gossipInterval, maxRevocationGossipInterval)
}

func (l *List) newStatus(expectsResponse bool) *wire.RevocationStatus {
	return &wire.RevocationStatus{Revision: l.revision, ExpectsResponse: expectsResponse}
}

func (l *List) requestStatus(server wire.ID) {
	l.Overlay.SendProto(server, wire.KindRevocationStatus, l.newStatus(true))
}

func (l *List) handleStatus(session *transport.Session, status *wire.RevocationStatus) {
	l.confirmed[session.Peer().ID] = status.Revision
	switch {
	case l.revision.IsAfter(status.Revision):
		l.sendDifference(session, status)
	case status.ExpectsResponse:
		response := l.newStatus(false)
		if status.RequestedBucketCount > 0 && status.Revision.IsAfter(l.revision) {
			response.BucketDigests = l.getDigests(int(min(status.RequestedBucketCount, maxBucketCount)))
		}
		session.SendProto(wire.KindRevocationStatus, response)
	}
}

func (l *List) sendDifference(session *transport.Session, status *wire.RevocationStatus) {
	list := encodeDifference(l.entries, l.revision, status.Revision)
	if len(status.BucketDigests) > 0 {
		l.omitEqualBuckets(list, status.BucketDigests)
	} else if status.Revision != nil && l.isLongDifference(list) {
		request := l.newStatus(true)
		request.RequestedBucketCount = l.chooseBucketCount()
		session.SendProto(wire.KindRevocationStatus, request)
		return
	}
	session.SendProto(wire.KindRevocationList, list)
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

func (l *List) handleList(session *transport.Session, list *wire.RevocationList) {
	l.adoptList(list)
	session.SendProto(wire.KindRevocationStatus, l.newStatus(false))
}

// adoptList merges a list that may have news for this server.
func (l *List) adoptList(list *wire.RevocationList) {
	previous := l.ResolveRetention(directory.RetentionDefault)
	if l.mergeList(list); l.ResolveRetention(directory.RetentionDefault) > previous && l.handleRetentionRaise != nil {
		l.handleRetentionRaise()
	}
}

func (l *List) mergeList(list *wire.RevocationList) {
	isComplete := list.BaseVersion == 0
	hasBase := list.Revision.GetGeneration() == l.revision.GetGeneration() &&
		list.BaseVersion <= l.revision.GetVersion()
	isAdvancing := list.Revision.IsAfter(l.revision) && (isComplete || hasBase) && l.hasOmittedBuckets(list)
	if isAdvancing && (isComplete || len(list.OmittedDigests) > 0) {
		l.resetListVersions(list)
	}
	isChanged := isAdvancing
	for _, revocation := range list.Revocations {
		id := wire.HandsetID(revocation.Handset)
		if knownVersion := l.entries[id].GetVersion(); isAdvancing && revocation.Version >= knownVersion {
			l.entries[id] = revocation
		} else if revocation.Version > knownVersion {
			l.entries[id], isChanged = copyWithListVersion(revocation, 0), true
		}
		if strings.HasPrefix(revocation.Handset, serverEntryPrefix) {
			l.serverVersion = max(l.serverVersion, revocation.Version)
		}
	}
	if isAdvancing {
		l.revision, l.provisionalUntil = list.Revision, 0
		l.scheduleStamp()
	}
	if isChanged {
		l.digests = nil
		for _, observer := range l.observers {
			observer()
		}
		l.closeRefusedSessions()
		l.ScheduleRepair()
		// A neighbor may be cut off from the replicas of RevocationRange, and still forward other groups.
		l.Overlay.SendToNeighbors(wire.KindRevocationStatus, l.newStatus(true))
	}
}

// closeRefusedSessions enforces the list, and runs again at its next expiry.
func (l *List) closeRefusedSessions() {
	l.Endpoint.CloseSessions(func(peer identity.Identity) bool { return l.Authorize(peer) != nil })
	now := l.Overlay.GetRingTime()
	nextMillis := int64(math.MaxInt64)
	for _, revocation := range l.entries {
		if revocation.ExpiresAtMs > now.UnixMilli() {
			nextMillis = min(nextMillis, revocation.ExpiresAtMs)
		}
	}
	if nextMillis != math.MaxInt64 {
		l.expiryTimer.ResetAfter(min(time.UnixMilli(nextMillis).Sub(now), maxExpiryCheckInterval))
	}
}

// ScheduleRepair makes l store the entries that the ranges have lost.
func (l *List) ScheduleRepair() {
	if !l.repairTimer.IsArmed() {
		l.repairTimer.ResetAfter(l.Env.AddJitter(revocationRepairInterval))
	}
}

// repairRanges stores again what the ranges have lost: unlisted entries in the list, and any entry in
// its handset's record, if this server leads that range. It repeats until nothing is missing.
func (l *List) repairRanges() {
	var unlisted []*wire.Revocation
	missingByRange := map[wire.RangeID][]*wire.Revocation{}
	for id, revocation := range l.entries {
		if revocation.ListVersion == 0 {
			unlisted = append(unlisted, revocation)
		}
		rangeID := l.FindRange(id)
		local := l.Shards[rangeID]
		isRecoveredLeader := local != nil && local.Replica.IsLeader() && local.Replica.Generation() > 0
		isHandset := !strings.HasPrefix(revocation.Handset, settingEntryPrefix)
		if isRecoveredLeader && isHandset && local.IsMissingFromRecord(revocation) {
			missingByRange[rangeID] = append(missingByRange[rangeID], revocation)
		}
	}
	for _, rangeID := range slices.Sorted(maps.Keys(missingByRange)) {
		command := &wire.DirectoryCommand{KnownRevocations: selectRepairBatch(missingByRange[rangeID])}
		l.StoreCommand(rangeID, command, func(*wire.DirectoryResult, error) { l.ScheduleRepair() })
	}
	for _, local := range l.Shards {
		if generation := local.Replica.Generation(); local.Replica.IsLeader() && generation > local.PublishedGeneration {
			missing := local.ListUnpublishedAccess(l.entries)
			if len(missing) == 0 && !local.RestoreState.GetAwaitsRestore() {
				missing = l.listMissingRolesEntry(local.Replica.ID())
			}
			if unlisted = append(unlisted, missing...); len(missing) == 0 {
				local.PublishedGeneration = generation
			}
		}
	}
	if len(unlisted) > 0 {
		l.StoreRevocations(selectRepairBatch(unlisted), func(error) { l.ScheduleRepair() })
	}
}

func selectRepairBatch(revocations []*wire.Revocation) []*wire.Revocation {
	slices.SortFunc(revocations, compareRevocations)
	return revocations[:min(len(revocations), MaxRepairBatchSize)]
}

func compareRevocations(a, b *wire.Revocation) int {
	return cmp.Or(strings.Compare(a.Handset, b.Handset), cmp.Compare(a.Version, b.Version))
}

// FindEntry returns this server's entry for the ID of a name, or nil. Callers must not modify it.
func (l *List) FindEntry(id wire.ID) *wire.Revocation { return l.entries[id] }

// CountEntries returns the length of the list.
func (l *List) CountEntries() int { return len(l.entries) }
