package replication

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// maxBroadcastCount bounds the queries that ask every server at one time. Handsets can take half of them.
const maxBroadcastCount = 64

// maxUnindexedCount bounds the lostServers.unindexed that a query asks. One with a silent partner makes the answer
// partial.
const maxUnindexedCount = 16

var errBusy = errors.New("too many searches are in progress; retry later")

// Scope says which servers a Query asks.
type Scope uint8

// The scopes.
const (
	// AskIndexedStores asks the group's replicas and the stores that their index names.
	AskIndexedStores Scope = iota
	// AskStoresOrEveryone also asks every other server if no majority of the replicas has a current index.
	AskStoresOrEveryone
	AskReplicas
	AskEveryone
)

// Query sends one request to the servers that may have a group's records.
type Query struct {
	Scope Scope
	Group wire.ID
	// AfterToken and LastToken are the arguments of location.ListStores.
	AfterToken, LastToken uint64
	Request               *wire.ArchiveCall
	// Collect receives each result, and reports whether no further one is needed.
	Collect func(server wire.ID, result *wire.ArchiveResult) bool
	// IsSufficient, if not nil, reports whether the results make it needless to ask everyone.
	IsSufficient func() bool

	store  *Store
	asked  map[wire.ID]bool
	silent []wire.ID
	// awaitedPeers has the answers of the stores that are being restored.
	awaitedPeers               map[wire.ID][][]byte
	pendingCount, locatedCount int
	isBroadcasting             bool
	done                       func(silent []wire.ID)
}

// AskStores passes the servers that did not answer to done. The zero ID stands for those that it could not find.
func (s *Store) AskStores(q Query, done func(silent []wire.ID)) {
	q.store, q.done, q.asked = s, done, map[wire.ID]bool{}
	if !s.Overlay.KnowsRing() {
		q.silent = []wire.ID{{}}
	}
	switch q.Scope {
	case AskEveryone:
		q.broadcast()
	case AskReplicas:
		q.askServers(s.Locations.ListReplicas(q.Group))
	default:
		q.Request.Locate = &wire.ArchiveCall_Lookup{
			Group: q.Group.Bytes(), AfterToken: q.AfterToken, LastToken: q.LastToken,
		}
		q.askServers(append(s.Locations.ListReplicas(q.Group), s.Overlay.SelfID()))
		unindexed := wire.SortedIDs(s.lost.unindexed)
		q.askServers(unindexed[:min(len(unindexed), maxUnindexedCount)])
	}
	q.advance()
}

func (q *Query) askServers(servers []wire.ID) {
	for _, server := range servers {
		// A restored index can name the servers of another overlay.
		if member, isKnown := q.store.Overlay.GetMember(server); q.asked[server] || !isKnown ||
			member.State == overlay.StateLeft {
			continue
		}
		q.asked[server] = true
		q.pendingCount++
		q.store.Call(server, q.Request, func(result *wire.ArchiveResult) { q.handleResult(server, result) })
	}
}

func (q *Query) handleResult(server wire.ID, result *wire.ArchiveResult) {
	if q.pendingCount--; q.done == nil {
		return
	}
	if result.Refusal != accepted {
		q.silent = append(q.silent, server)
	}
	if result.Refusal == accepted && len(result.AwaitedPeers) > 0 {
		if q.awaitedPeers == nil {
			q.awaitedPeers = map[wire.ID][][]byte{}
		}
		q.awaitedPeers[server] = result.AwaitedPeers
	}
	if q.Collect(server, result) {
		q.silent = nil
		q.finish()
		return
	}
	if result.IsLocated {
		q.locatedCount++
	}
	if q.Request.Locate != nil {
		q.askAwaitedPeers(q.awaitedPeers[server])
	}
	for _, store := range result.Stores {
		q.askServers([]wire.ID{wire.ParseID(store)})
	}
	q.advance()
}

// askAwaitedPeers covers a replica that failed before the index named it. Of unlisted peers it asks those that are
// down.
func (q *Query) askAwaitedPeers(awaitedPeers [][]byte) {
	ring := q.store.Overlay
	for _, encoded := range awaitedPeers {
		if peer := wire.ParseID(encoded); peer.IsZero() {
			q.askServers(slices.DeleteFunc(ring.ListPeers(), ring.IsAlive))
		} else {
			q.askServers([]wire.ID{peer})
		}
	}
}

// advance finishes or widens the query once every call has ended.
func (q *Query) advance() {
	if q.pendingCount == 0 && q.Request.Locate != nil && !q.isBroadcasting {
		s := q.store
		hasMajority := 2*q.locatedCount > len(s.Locations.LocateRange(q.Group).ListVoters())
		// The range of a fallback group can be lost for good, while its recordings remain.
		mayAskEveryone := q.Scope == AskStoresOrEveryone || q.Group.IsFallbackGroup()
		isIndexUnusable := s.Locations.IsRebuilding(q.Group) || mayAskEveryone && !hasMajority
		if isIndexUnusable && (q.IsSufficient == nil || !q.IsSufficient()) {
			q.broadcast()
		} else if !isIndexUnusable && q.locatedCount == 0 {
			q.silent = append(q.silent, wire.ID{})
		}
	}
	if q.pendingCount == 0 {
		q.finish()
	}
}

func (q *Query) broadcast() {
	s, limit := q.store, maxBroadcastCount
	if q.Scope == AskIndexedStores {
		limit /= 2
	}
	if s.broadcastCount >= limit {
		q.silent = append(q.silent, wire.ID{})
		return
	}
	q.isBroadcasting = true
	s.broadcastCount++
	s.stats.Broadcasts++
	for _, member := range s.Overlay.Members() {
		q.askServers([]wire.ID{member.ID})
	}
}

func (q *Query) finish() {
	if q.isBroadcasting {
		q.store.broadcastCount--
	}
	done := q.done
	q.done = nil
	done(slices.Concat(q.silent, q.listUnrestoredStores(), q.store.listUnreplacedStores(q.silent)))
}

// listUnrestoredStores returns the stores whose answers count for nothing, because they await the copies of a silent
// one.
func (q *Query) listUnrestoredStores() []wire.ID {
	isSilent := func(encoded []byte) bool {
		peer := wire.ParseID(encoded)
		return peer.IsZero() && len(q.silent) > 0 || slices.Contains(q.silent, peer)
	}
	return slices.DeleteFunc(wire.SortedIDs(q.awaitedPeers), func(store wire.ID) bool {
		return !slices.ContainsFunc(q.awaitedPeers[store], isSilent)
	})
}

// RunIfIndexed calls run once if every query of group asks one of stores, because the index names it. A store
// cannot enter the index while the range has no majority.
func (s *Store) RunIfIndexed(group wire.ID, stores []wire.ID, run func()) {
	replicas := s.Locations.ListReplicas(group)
	isStore := func(server wire.ID) bool { return slices.Contains(stores, server) }
	asksEveryone := group.IsFallbackGroup() && !s.Directory.IsMajorityAlive(s.Locations.LocateRange(group).ListVoters())
	// A replica must be indexed too, because its range can move. One of protocol version 4 publishes only then.
	isReplicaSufficient := group.IsFallbackGroup() || s.Overlay.ClusterVersion() < wire.ProtocolVersion5
	if asksEveryone || isReplicaSufficient && slices.ContainsFunc(replicas, isStore) {
		run()
		return
	}
	// A call without a method returns only the index's entry.
	request, hasRun := &wire.ArchiveCall{Locate: &wire.ArchiveCall_Lookup{Group: group.Bytes()}}, false
	isEncodedStore := func(encoded []byte) bool { return isStore(wire.ParseID(encoded)) }
	for _, replica := range replicas {
		s.Call(replica, request, func(result *wire.ArchiveResult) {
			if !hasRun && slices.ContainsFunc(result.Stores, isEncodedStore) {
				hasRun = true
				run()
			}
		})
	}
}

// MayHideRecords reports whether the silent servers of a query may have something that the others lack.
// One that has failed has only what is stored, and so has a second copy.
func (s *Store) MayHideRecords(silent []wire.ID) bool {
	if len(silent) != 1 {
		return len(silent) > 1
	}
	member, _ := s.Overlay.GetMember(silent[0])
	return !member.IsFailed
}

// MayHaveRunSince reports whether one of silent was not known to have failed at the Unix time millis. It may then have
// placed a second copy on a server that joined beyond a partition, and that no query knows.
func (s *Store) MayHaveRunSince(silent []wire.ID, millis int64) bool {
	return slices.ContainsFunc(silent, func(server wire.ID) bool {
		failedAt, hasFailed := s.awaited.failedAtMillis[server]
		return !hasFailed || failedAt >= millis
	})
}

// MayHideBothCopies reports whether the silent servers of a query may be the two stores of a record.
func (s *Store) MayHideBothCopies(silent []wire.ID) bool {
	return slices.ContainsFunc(silent, func(server wire.ID) bool {
		return server.IsZero() || s.areSeparate(silent[0], server)
	})
}

// NameServers returns the sorted names of the silent servers of a dispatcher's query.
func (s *Store) NameServers(silent []wire.ID) (names []string, err error) {
	names = []string{}
	for _, server := range silent {
		if member, isKnown := s.Overlay.GetMember(server); isKnown {
			names = append(names, member.Name)
		} else {
			err = errBusy
		}
	}
	slices.Sort(names)
	return names, err
}

// ListSilentSites returns the sites whose servers are all in silent, each with the time of its last answer to a ping. That
// is zero if it is unknown.
func (s *Store) ListSilentSites(silent []wire.ID) map[string]time.Time {
	if len(silent) == 0 {
		return nil
	}
	hasResponder, lastContacts := map[string]bool{}, map[string]time.Time{}
	for _, member := range s.Overlay.ListCurrentMembers() {
		hasResponder[member.Site] = hasResponder[member.Site] || !slices.Contains(silent, member.ID)
	}
	for site := range hasResponder {
		if hasResponder[site] {
			continue
		}
		lastContacts[site] = time.Time{}
		if contactAt := s.Overlay.GetLastSiteContact(site); contactAt != 0 {
			lastContacts[site] = time.UnixMilli(s.getWallMillis() - s.env.Scheduler.Since(contactAt).Milliseconds()).UTC()
		}
	}
	return lastContacts
}

// NewDispatcherQuery returns a query of all stores of group, or of every server if group is empty.
// collect may be nil.
func NewDispatcherQuery(
	group string, request *wire.ArchiveCall, collect func(wire.ID, *wire.ArchiveResult),
) Query {
	query := Query{Scope: AskEveryone, Request: request}
	if group != "" {
		query.Scope, query.Group = AskStoresOrEveryone, wire.GroupID(group)
	}
	query.Collect = func(server wire.ID, result *wire.ArchiveResult) bool {
		if collect != nil {
			collect(server, result)
		}
		return false
	}
	return query
}
