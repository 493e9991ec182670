package recording

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// maxBroadcastCount bounds the queries that ask every server at one time. Handsets can take half of them.
const maxBroadcastCount = 64

// maxUnindexedCount bounds the lostServers.unindexed that a query asks. One with a silent partner makes the answer partial.
const maxUnindexedCount = 16

// scope says which servers a storeQuery asks.
type scope uint8

const (
	// askIndexedStores asks the group's replicas and the stores that their index names.
	askIndexedStores scope = iota
	// askStoresOrEveryone also asks every other server if no majority of the replicas has a current index.
	askStoresOrEveryone
	askReplicas
	askEveryone
)

// storeQuery sends one request to the servers that may have a group's records.
type storeQuery struct {
	scope scope
	group wire.ID
	// afterToken and lastToken are the arguments of location.ListStores.
	afterToken, lastToken uint64
	request               *wire.ArchiveCall
	// collect receives each result, and reports whether no further one is needed.
	collect func(server wire.ID, result *wire.ArchiveResult) bool
	// isSufficient, if not nil, reports whether the results make it needless to ask everyone.
	isSufficient func() bool

	service *Service
	asked   map[wire.ID]bool
	silent  []wire.ID
	// awaitedPeers has the answers of the stores that are being restored.
	awaitedPeers               map[wire.ID][][]byte
	pendingCount, locatedCount int
	isBroadcasting             bool
	done                       func(silent []wire.ID)
}

// askStores passes the servers that did not answer to done. The zero ID stands for those that it could not find.
func (s *Service) askStores(q storeQuery, done func(silent []wire.ID)) {
	q.service, q.done, q.asked = s, done, map[wire.ID]bool{}
	if !s.layers.Overlay.KnowsRing() {
		q.silent = []wire.ID{{}}
	}
	switch q.scope {
	case askEveryone:
		q.broadcast()
	case askReplicas:
		q.askServers(s.listReplicas(q.group))
	default:
		q.request.Locate = &wire.ArchiveCall_Lookup{
			Group: q.group.Bytes(), AfterToken: q.afterToken, LastToken: q.lastToken,
		}
		q.askServers(append(s.listReplicas(q.group), s.layers.Overlay.SelfID()))
		unindexed := wire.SortedIDs(s.lost.unindexed)
		q.askServers(unindexed[:min(len(unindexed), maxUnindexedCount)])
	}
	q.advance()
}

func (q *storeQuery) askServers(servers []wire.ID) {
	for _, server := range servers {
		// A restored index can name the servers of another overlay.
		if member, isKnown := q.service.layers.Overlay.GetMember(server); q.asked[server] || !isKnown ||
			member.State == overlay.StateLeft {
			continue
		}
		q.asked[server] = true
		q.pendingCount++
		q.service.call(server, q.request, func(result *wire.ArchiveResult) { q.handleResult(server, result) })
	}
}

func (q *storeQuery) handleResult(server wire.ID, result *wire.ArchiveResult) {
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
	if q.collect(server, result) {
		q.silent = nil
		q.finish()
		return
	}
	if result.IsLocated {
		q.locatedCount++
	}
	if q.request.Locate != nil {
		q.askAwaitedPeers(q.awaitedPeers[server])
	}
	for _, store := range result.Stores {
		q.askServers([]wire.ID{wire.ParseID(store)})
	}
	q.advance()
}

// askAwaitedPeers covers a replica that failed before the index named it. Of unlisted peers it asks those that are down.
func (q *storeQuery) askAwaitedPeers(awaitedPeers [][]byte) {
	ring := q.service.layers.Overlay
	for _, encoded := range awaitedPeers {
		if peer := wire.ParseID(encoded); peer.IsZero() {
			q.askServers(slices.DeleteFunc(ring.ListPeers(), ring.IsAlive))
		} else {
			q.askServers([]wire.ID{peer})
		}
	}
}

// advance finishes or widens the query once every call has ended.
func (q *storeQuery) advance() {
	if q.pendingCount == 0 && q.request.Locate != nil && !q.isBroadcasting {
		s := q.service
		hasMajority := 2*q.locatedCount > len(s.layers.Overlay.LocateRange(s.getRangeID(q.group)).ListVoters())
		isIndexUnusable := s.locations.IsRebuilding(q.group) || q.scope == askStoresOrEveryone && !hasMajority
		if isIndexUnusable && (q.isSufficient == nil || !q.isSufficient()) {
			q.broadcast()
		} else if !isIndexUnusable && q.locatedCount == 0 {
			q.silent = append(q.silent, wire.ID{})
		}
	}
	if q.pendingCount == 0 {
		q.finish()
	}
}

func (q *storeQuery) broadcast() {
	s, limit := q.service, maxBroadcastCount
	if q.scope == askIndexedStores {
		limit /= 2
	}
	if s.broadcastCount >= limit {
		q.silent = append(q.silent, wire.ID{})
		return
	}
	q.isBroadcasting = true
	s.broadcastCount++
	s.stats.Broadcasts++
	for _, member := range s.layers.Overlay.Members() {
		q.askServers([]wire.ID{member.ID})
	}
}

func (q *storeQuery) finish() {
	if q.isBroadcasting {
		q.service.broadcastCount--
	}
	done := q.done
	q.done = nil
	done(slices.Concat(q.silent, q.listUnrestoredStores(), q.service.listUnreplacedStores(q.silent)))
}

// listUnrestoredStores returns the stores whose answers count for nothing, because they await the copies of a silent one.
func (q *storeQuery) listUnrestoredStores() []wire.ID {
	isSilent := func(encoded []byte) bool {
		peer := wire.ParseID(encoded)
		return peer.IsZero() && len(q.silent) > 0 || slices.Contains(q.silent, peer)
	}
	return slices.DeleteFunc(wire.SortedIDs(q.awaitedPeers), func(store wire.ID) bool {
		return !slices.ContainsFunc(q.awaitedPeers[store], isSilent)
	})
}

// mayHideRecords reports whether the silent servers of a query may have something that the others lack.
// One that has failed has only what is stored, and so has a second copy.
func (s *Service) mayHideRecords(silent []wire.ID) bool {
	if len(silent) != 1 {
		return len(silent) > 1
	}
	member, _ := s.layers.Overlay.GetMember(silent[0])
	return !member.IsFailed
}

// mayHideBothCopies reports whether the silent servers of a query may be the two stores of a record.
func (s *Service) mayHideBothCopies(silent []wire.ID) bool {
	return slices.ContainsFunc(silent, func(server wire.ID) bool {
		return server.IsZero() || s.areSeparate(silent[0], server)
	})
}

// nameServers returns the sorted names of the silent servers of a dispatcher's query.
func (s *Service) nameServers(silent []wire.ID) (names []string, err error) {
	names = []string{}
	for _, server := range silent {
		if member, isKnown := s.layers.Overlay.GetMember(server); isKnown {
			names = append(names, member.Name)
		} else {
			err = errBusy
		}
	}
	slices.Sort(names)
	return names, err
}
