package replication

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/recording/archive"
)

const (
	// A pass repairs one page of records at a time, and then pauses for the audio that it has sent.
	repairPageSize       = 256
	repairPageBytes      = 1 << 20
	repairBytesPerSecond = 10 << 20
)

// repairPass restores the second copies of the records that name one partner. If that partner remains, it
// compares the digests of each hour of expiry, then those of each second of an hour that differs, and
// visits only the records of the seconds that differ.
type repairPass struct {
	store   *Store
	partner wire.ID
	// hours must still be compared, and selections visited.
	hours      []int64
	selections []archive.Selection
	sentBytes  int
	hasFailed  bool
	done       func(isRepaired bool)
}

func (s *Store) runPass(partner wire.ID, done func(isRepaired bool)) {
	p, ring := &repairPass{store: s, partner: partner, done: done}, s.Overlay
	member, isKnown := ring.GetMember(partner)
	// A restart moves nothing, so a partner is awaited until the hold-down has passed.
	isAbsent := !ring.IsAlive(partner) || member.State == overlay.StateStopping
	isAwaited := isKnown && isAbsent && !getMemberStatus(member).isGone && !isLeaving(ring.Self())
	switch {
	case isAwaited || ring.Self().State == overlay.StateStopping:
		p.hasFailed = true
	case !s.isValidPartner(partner):
		p.selectPeriod(0, math.MaxInt64)
	case s.countRequiredCopies() == CopyCount:
		p.hours = []int64{0}
	}
	p.advance()
}

func (p *repairPass) selectPeriod(fromMillis, toMillis int64) {
	if last := len(p.selections) - 1; last >= 0 && p.selections[last].ToMs == fromMillis {
		p.selections[last].ToMs = toMillis
		return
	}
	p.selections = append(p.selections, archive.Selection{
		Partner: &p.partner, FromMs: max(fromMillis, p.store.getExpiredBefore()), ToMs: toMillis,
		MaxCount: repairPageSize, MaxBytes: repairPageBytes,
	})
}

func (p *repairPass) advance() {
	switch {
	case len(p.selections) > 0:
		p.store.visitRecords(p.selections[0], p.repairPage, func(isComplete bool) {
			p.selections, p.hasFailed = p.selections[1:], p.hasFailed || !isComplete
			p.advance()
		})
	case len(p.hours) > 0:
		hour := p.hours[0]
		p.hours = p.hours[1:]
		p.compareDigests(hour)
	default:
		p.done(!p.hasFailed)
	}
}

// compareDigests compares the seconds of hour, or all hours if it is zero.
func (p *repairPass) compareDigests(hour int64) {
	s := p.store
	request := &wire.ArchiveCall_Digests{HourAtMs: hour, LacksCopy: s.repair.lacksCopyFrom[p.partner]}
	delete(s.repair.lacksCopyFrom, p.partner)
	call := &wire.ArchiveCall{Method: &wire.ArchiveCall_Digests_{Digests: request}}
	awaited := s.awaited.requests[p.partner]
	s.Call(p.partner, call, func(other *wire.ArchiveResult) {
		if awaited != nil && request.LacksCopy && other.Refusal == accepted {
			awaited.isNotified = true
		}
		s.readDigests(p.partner, hour, func(own *wire.ArchiveResult) {
			switch {
			case other.Refusal == storeFailed:
				p.hours = nil
				p.selectPeriod(0, math.MaxInt64)
			case other.Refusal != accepted || own.Refusal != accepted:
				p.hours, p.hasFailed = nil, true
				if request.LacksCopy {
					s.repair.lacksCopyFrom[p.partner] = true
				}
			default:
				p.selectDifferences(hour, own.Digests, other.Digests)
			}
			p.advance()
		})
	})
}

func (p *repairPass) selectDifferences(hour int64, own, other map[int64]uint64) {
	// runEnd is the end of the previous second if that differs too. No record expires between the two.
	var runEnd int64
	for _, start := range slices.Sorted(maps.Keys(own)) {
		switch {
		case own[start] == other[start]:
			runEnd = 0
		case hour == 0:
			p.hours = append(p.hours, start)
		default:
			p.selectPeriod(cmp.Or(runEnd, start), start+archive.SecondMillis)
			runEnd = start + archive.SecondMillis
		}
	}
}

func (s *Store) serveDigests(caller wire.ID, request *wire.ArchiveCall_Digests, reply ReplyFunc) {
	if request.LacksCopy {
		s.verifyPartner(caller, 0)
	}
	// A draining caller may have named new partners here before it found that it cannot send them the audio.
	if member, _ := s.Overlay.GetMember(caller); request.LacksCopy && isLeaving(member) {
		for _, partner := range wire.SortedIDs(s.repair.sharedBytes) {
			if s.repair.isPending(partner) {
				s.verifySuccessor(partner)
			}
		}
	}
	switch {
	case s.writer.state == storeStateFailed:
		reply(&wire.ArchiveResult{Refusal: storeFailed})
	case !s.writer.isMigrated:
		reply(&wire.ArchiveResult{Refusal: unavailable})
	default:
		s.readDigests(caller, request.HourAtMs, reply)
	}
}

func (s *Store) readDigests(partner wire.ID, hour int64, done ReplyFunc) {
	s.readArchive(func(result *wire.ArchiveResult, _ int64) (err error) {
		result.Digests, err = s.archive.ListDigests(partner, hour)
		return err
	}, done)
}

func (p *repairPass) repairPage(records []*wire.ArchiveRecord, next func()) {
	p.store.selectUnexpired(records, func(unexpired []*wire.ArchiveRecord, isComplete bool) {
		p.hasFailed = p.hasFailed || !isComplete
		p.repairRecords(unexpired, next)
	})
}

func (p *repairPass) repairRecords(records []*wire.ArchiveRecord, next func()) {
	s := p.store
	hasShortage := false
	rpc.VisitAll(records, func(record *wire.ArchiveRecord, finish func()) {
		s.stats.RecordsChecked++
		s.PlaceCopies(Placement{
			Group: archive.GetGroup(record), Policy: placeReplacement,
			Preferred: []wire.ID{s.Overlay.SelfID(), p.partner},
			Send: func(server, partner wire.ID, done func(wire.RecordingRefusal)) {
				p.offerCopy(record, server, partner, done)
			},
		}, func(_ int, refusal wire.RecordingRefusal) {
			if refusal != accepted {
				p.hasFailed, hasShortage = true, true
			} else {
				s.repair.sharedBytes[p.partner] = max(s.repair.sharedBytes[p.partner]-int64(record.AudioSize), 0)
			}
			finish()
		})
	}, func() {
		// The other pages would find no second server either.
		if hasShortage && !isLeaving(s.Overlay.Self()) {
			p.done(false)
			return
		}
		s.env.Scheduler.AfterFunc(time.Duration(p.sentBytes)*time.Second/repairBytesPerSecond, next)
		p.sentBytes = 0
	})
}

// offerCopy sends the audio of record only if server lacks it.
func (p *repairPass) offerCopy(record *wire.ArchiveRecord, server, partner wire.ID, done func(wire.RecordingRefusal)) {
	s := p.store
	if record.Report != nil {
		reports := []*wire.DeliveryReport{record.Report}
		s.SendReports(server, &wire.ArchiveCall_Reports{
			Reports: reports, Partner: partner.Bytes(), IsUrgent: true,
		}, done)
		return
	}
	offer := &wire.ArchiveCall_Copy{Info: record.Info, Partner: partner.Bytes(), IsUrgent: true}
	s.SendCopy(server, offer, func(refusal wire.RecordingRefusal) {
		if refusal != notFound {
			done(refusal)
			return
		}
		s.ReadStoredBurst(archive.GetGroup(record), record.Info.Token, func(stored *wire.ArchiveResult) {
			if len(stored.Audio) == 0 { // It is damaged or has just expired, which is no fault of server.
				p.hasFailed = true
				done(accepted)
				return
			}
			s.stats.CopiesRestored++
			p.sentBytes += len(stored.Audio)
			s.SendCopy(server, &wire.ArchiveCall_Copy{
				Info: stored.Bursts[0], Audio: stored.Audio, Partner: offer.Partner, IsUrgent: true,
			}, done)
		})
	})
}
