package distributor

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
)

// The history is the resolved alarms and the tombstones. It is too large for the backlog of every new feed, so a
// keepalive and its receipt carry its digest, and a server whose own digest differs pulls the buckets that differ.

const (
	historyMethod method.Name[historyQuery, historyPage] = "alarm_history"

	historyBucketCount = 256
	// A page ends with the bucket in which it reaches historyPageBytes.
	historyPageBytes = 32 << 10
	// pageInterval paces the pages of one pull, pullInterval a server's pulls, and peerPullInterval those from one peer.
	pageInterval     = 20 * time.Millisecond
	pullInterval     = time.Second
	peerPullInterval = time.Minute
)

type historyQuery struct {
	// Digests are those of the caller's buckets from FirstBucket on.
	FirstBucket uint8    `json:"first_bucket"`
	Digests     []uint64 `json:"digests"`
}

type historyPage struct {
	Records [][]byte `json:"records"`
	// NextBucket is zero after the last page.
	NextBucket uint8 `json:"next_bucket"`
	// ForgottenUpToMs is table.forgottenUpToMs.
	ForgottenUpToMs int64 `json:"forgotten_up_to_ms"`
}

// historyIndex has a hash of each alarm of the history. A digest is the exclusive or of hashes.
type historyIndex struct {
	digest  uint64
	buckets [historyBucketCount]struct {
		digest uint64
		hashes map[alarm.Key]uint64
	}
}

func hashValues(values ...any) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintln(hash, values...) // A hash takes every write.
	return hash.Sum64()
}

// updateHistory must follow each change of the entry or the tombstone with key.
func (t *table) updateHistory(key alarm.Key) {
	bucket := &t.history.buckets[hashValues(key.Handset, key.ID)%historyBucketCount]
	difference := bucket.hashes[key]
	delete(bucket.hashes, key)
	if record := t.findRetained(key); alarm.IsResolved(record) {
		if bucket.hashes == nil {
			bucket.hashes = map[alarm.Key]uint64{}
		}
		// FNV is too close to linear for an exclusive or of similar keys.
		id := wire.HashID("alarm", fmt.Sprintln(key.Handset, key.ID, record.Press.Sequence))
		bucket.hashes[key] = hashValues(string(id[:]))
		difference ^= bucket.hashes[key]
	}
	bucket.digest ^= difference
	t.history.digest ^= difference
}

// findRetained returns the record or the tombstone with key, or nil.
func (t *table) findRetained(key alarm.Key) *wire.AlarmRecord {
	return cmp.Or(t.entries[key].getRecord(), t.tombstones[key])
}

func (t *table) readHistoryPage(query historyQuery) (historyPage, error) {
	page, byteCount := historyPage{ForgottenUpToMs: t.forgottenUpToMs}, 0
	buckets := t.history.buckets[query.FirstBucket:]
	if len(query.Digests) != len(buckets) {
		return page, fmt.Errorf("the query has %d digests, expected %d", len(query.Digests), len(buckets))
	}
	for index, bucket := range buckets {
		if byteCount >= historyPageBytes {
			page.NextBucket = query.FirstBucket + uint8(index)
			break
		}
		if bucket.digest == query.Digests[index] {
			continue
		}
		for _, key := range slices.SortedFunc(maps.Keys(bucket.hashes), alarm.Key.Compare) {
			encoded := wire.MustMarshal(t.findRetained(key))
			page.Records, byteCount = append(page.Records, encoded), byteCount+len(encoded)
		}
	}
	return page, nil
}

// historyPuller copies the history of one peer at a time.
type historyPuller struct {
	service   *Service
	methods   *method.Table
	timer     *clock.Timer
	isPulling bool
}

// StartHistoryExchange lets this server and its peers copy the resolved alarms and tombstones that one of them lacks.
// It must be called before the first message arrives.
func (s *Service) StartHistoryExchange(methods *method.Table) {
	s.puller = &historyPuller{service: s, methods: methods}
	s.puller.timer = s.env.Scheduler.NewTimer(s.puller.startPull)
	historyMethod.Register(methods, s.table.readHistoryPage)
}

// observeDigest ignores a digest of zero, which an empty history and every message about changes have.
func (p *historyPuller) observeDigest(source *peer, digest uint64) {
	if digest != 0 {
		source.historyDigest = digest
		p.scheduleNextPull()
	}
}

// selectSource returns the peer with another history that was asked longest ago, or nil.
func (p *historyPuller) selectSource() (selected *peer) {
	for _, candidate := range p.service.mesh.peers {
		if candidate.historyDigest == p.service.table.history.digest {
			candidate.historyDigest = 0
		}
		if candidate.historyDigest != 0 && (selected == nil || candidate.nextPullAt < selected.nextPullAt) {
			selected = candidate
		}
	}
	return selected
}

func (p *historyPuller) scheduleNextPull() {
	if source := p.selectSource(); source != nil && !p.isPulling {
		p.timer.ResetIfEarlier(max(source.nextPullAt, p.service.env.Scheduler.Now().Add(pullInterval)))
	}
}

func (p *historyPuller) startPull() {
	source, now := p.selectSource(), p.service.env.Scheduler.Now()
	if source == nil || now < source.nextPullAt {
		p.scheduleNextPull()
		return
	}
	p.isPulling, source.nextPullAt = true, now.Add(peerPullInterval)
	p.pullPages(source.id, 0, func(err error) {
		if p.isPulling = false; err == nil {
			source.historyDigest = 0
		}
		p.scheduleNextPull()
	})
}

// CopyHistory calls done once the resolved alarms and tombstones of servers are on this server's disk, or with false.
func (s *Service) CopyHistory(servers []wire.ID, done func(isStored bool)) {
	switch {
	case len(servers) > 0:
		s.puller.pullPages(servers[0], 0, func(err error) {
			if session := s.ring.GetSession(servers[0]); err == nil ||
				session != nil && session.IsEstablished() && session.ProtocolVersion() < wire.ProtocolVersion5 {
				s.CopyHistory(servers[1:], done)
			} else {
				done(false)
			}
		})
	case len(s.store.dirty) > 0 || s.store.isWriting:
		s.store.commitRecords(nil, done)
	default:
		done(true)
	}
}

func (p *historyPuller) pullPages(source wire.ID, firstBucket uint8, done func(error)) {
	s, query := p.service, historyQuery{FirstBucket: firstBucket}
	for _, bucket := range s.table.history.buckets[firstBucket:] {
		query.Digests = append(query.Digests, bucket.digest)
	}
	historyMethod.Call(p.methods, source, query, func(page historyPage, err error) {
		s.forgetTombstones(page.ForgottenUpToMs)
		for _, encoded := range page.Records {
			if record := new(wire.AlarmRecord); proto.Unmarshal(encoded, record) == nil && alarm.Validate(record) == nil {
				s.mergeHistoryRecord(record, source)
			}
		}
		if page.NextBucket > firstBucket {
			s.env.Scheduler.AfterFunc(pageInterval, func() { p.pullPages(source, page.NextBucket, done) })
		} else {
			done(err)
		}
	})
}

// mergeHistoryRecord keeps an unknown alarm that was resolved long ago out of the feeds, where it would delay new ones.
func (s *Service) mergeHistoryRecord(record *wire.AlarmRecord, source wire.ID) {
	key := alarm.GetKey(record)
	if s.table.findRetained(key) != nil || record.IsTombstone || s.isExpired(record) ||
		!s.isResolvedBefore(record, backlogAge) || s.listVoidActions(record) != nil {
		s.mergeRecord(record, source)
		return
	}
	s.putRecord(record, 0).isFromHistory = true
	s.store.scheduleWrite(key, false)
}
