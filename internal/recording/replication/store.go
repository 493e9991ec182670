package replication

import (
	"errors"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
)

const (
	// MaxSearchCount bounds the bursts in the answer of one store.
	MaxSearchCount = 1001
	// maxEarlyReadCount bounds the reads that wait for the archive to open.
	maxEarlyReadCount = 8192
)

// This file is the server as a store: it takes copies from the others, and reads its archive.

func (s *Store) serveReports(caller wire.ID, request *wire.ArchiveCall_Reports, reply ReplyFunc) {
	var writes []*archive.Write
	for _, report := range request.Reports {
		writes = append(writes, &archive.Write{Record: &wire.ArchiveRecord{Report: report, Partner: request.Partner}})
	}
	s.AcceptWrites(caller, request.PartnerBootId, writes, request.IsUrgent, reply)
}

// AcceptWrites commits the copies that caller has sent, and takes over their location and repair.
func (s *Store) AcceptWrites(
	caller wire.ID, partnerBootID uint64, writes []*archive.Write, isUrgent bool, reply ReplyFunc,
) {
	if isLeaving(s.Overlay.Self()) {
		reply(&wire.ArchiveResult{Refusal: unavailable})
		return
	}
	s.writeArchive(writes, isUrgent, func(err error) {
		result := &wire.ArchiveResult{FillRatio: s.writer.getFillRatio()}
		switch {
		case errors.Is(err, archive.ErrAudioRequired):
			result.Refusal = notFound
		case errors.Is(err, archive.ErrFull):
			result.Refusal = diskFull
		case err != nil && s.writer.state == storeStateFailed:
			result.Refusal = storeFailed
		case err != nil, isLeaving(s.Overlay.Self()): // A drain may have passed this record already.
			result.Refusal = unavailable
		default:
			for _, write := range writes {
				s.adoptRecord(caller, partnerBootID, write)
			}
		}
		reply(result)
	})
}

func (s *Store) adoptRecord(caller wire.ID, partnerBootID uint64, write *archive.Write) {
	record, partner := write.Record, wire.ParseID(write.Record.Partner)
	s.Locations.AddRecord(archive.GetGroup(record), max(record.Info.GetToken(), record.Report.GetToken()))
	s.Locations.AddBurst(archive.GetGroup(record), record.Info.GetToken())
	s.repair.sharedBytes[partner] += write.AddedBytes
	switch member, _ := s.Overlay.GetMember(caller); {
	case !s.isValidPartner(partner): // The caller may have known fewer servers than this one.
		s.repair.markUnverified(partner)
		s.retryRepair(partner)
	case s.mayHaveLostCopy(partner, partnerBootID): // The pass for its restart may have preceded this commit.
		s.verifyPartner(partner, repairDelay)
	case write.HasChangedPartner && write.HasFurtherReceipts: // The new partner lacks the earlier receipts.
		s.verifySuccessor(partner)
	case isLeaving(member): // It may fail before the partner that it has named has the record.
		s.scheduleRepair(partner, transferTimeout)
	}
}

// readArchive runs read on a reader with the wall-clock time, and passes the result that it has
// filled to done. After an error, the result has the refusal unavailable.
func (s *Store) readArchive(read func(result *wire.ArchiveResult, now int64) error, done ReplyFunc) {
	if w := &s.writer; w.state == storeStateOpening && len(w.earlyReads) < maxEarlyReadCount {
		w.earlyReads = append(w.earlyReads, func() { s.readArchive(read, done) })
		return
	}
	var err error
	result, now := &wire.ArchiveResult{}, s.getWallMillis()
	isStarted := s.writer.isOpen && s.volume.RunRead(func() { err = read(result, now) }, func() {
		if err != nil {
			s.reportDiskError(err)
			// A commit determines whether the store has failed.
			s.writer.timer.ResetIfEarlier(s.getTime().Add(commitInterval))
			result.Refusal = unavailable
		}
		done(result)
	})
	if !isStarted {
		done(&wire.ArchiveResult{Refusal: unavailable})
	}
}

// ReadStoredBurst reads the disk. It discards a damaged copy.
func (s *Store) ReadStoredBurst(id wire.ID, token uint64, done ReplyFunc) {
	var damaged *wire.ArchiveRecord
	s.readUnexpired(id, func(result *wire.ArchiveResult, now int64) error {
		record, audio, err := s.archive.Read(id, token, now)
		if errors.Is(err, archive.ErrDamaged) {
			damaged = record
		} else if err == nil && record != nil {
			result.Bursts, result.Audio = []*wire.BurstInfo{record.Info}, audio
		}
		return err
	}, func(result *wire.ArchiveResult) {
		if damaged != nil {
			s.discardDamaged(damaged)
		}
		done(result)
	})
}

// discardDamaged deletes records, and asks their partners to replace them.
func (s *Store) discardDamaged(records ...*wire.ArchiveRecord) {
	peers := s.listPossiblePartners(records)
	s.awaitDiscardedCopies(peers)
	for index, record := range records {
		partner := wire.ParseID(record.Partner)
		s.writeArchive([]*archive.Write{{Action: archive.ActionRemove, Record: record}}, true, func(error) {
			if index == len(records)-1 {
				s.awaitDiscardedCopies(peers) // A comparison before this commit still counted the records.
			}
			s.repair.lacksCopyFrom[partner] = true
			s.verifyPartner(partner, repairDelay)
		})
	}
}

// visitRecords passes each page of the selected records to visit, which calls next to continue.
func (s *Store) visitRecords(
	selection archive.Selection, visit func(records []*wire.ArchiveRecord, next func()), done func(isComplete bool),
) {
	var records []*wire.ArchiveRecord
	s.readArchive(func(*wire.ArchiveResult, int64) (err error) {
		records, selection.Cursor, err = s.archive.ListRecords(selection)
		return err
	}, func(result *wire.ArchiveResult) {
		if result.Refusal != accepted {
			done(false)
			return
		}
		visit(records, func() {
			if selection.Cursor == nil {
				done(true)
			} else {
				s.visitRecords(selection, visit, done)
			}
		})
	})
}

func (s *Store) reportDiskError(err error) {
	// The errors whose number is a power of two are logged, so that a broken disk does not flood the log.
	if s.stats.DiskErrors++; s.stats.DiskErrors&(s.stats.DiskErrors-1) == 0 {
		s.env.Logger.Error("the recordings' storage reports an error", "error", err, "error_count", s.stats.DiskErrors)
	}
}

func (s *Store) serveSearch(search *wire.ArchiveCall_Search, reply ReplyFunc) {
	search.Limit = min(search.Limit, MaxSearchCount)
	var group wire.ID
	if search.Group != "" {
		group = wire.GroupID(search.Group)
	}
	unstored := s.cache.ListUnstoredBursts(search) // In this order, a burst that is stored meanwhile is in either list.
	s.readUnexpired(group, func(result *wire.ArchiveResult, now int64) (err error) {
		result.Bursts, result.LatestExpiryMs, err = s.archive.Search(search, now)
		if err == nil {
			result.UnstoredBursts, err = s.archive.ListEmptyBursts(search, result.Bursts, MaxSearchCount, now)
		}
		return err
	}, func(result *wire.ArchiveResult) {
		result.UnstoredBursts = append(result.UnstoredBursts, unstored...)
		reply(result)
	})
}

func (s *Store) serveReceipts(query *wire.ArchiveCall_Receipts, reply ReplyFunc) {
	s.readArchive(func(result *wire.ArchiveResult, _ int64) (err error) {
		result.Receipts, err = s.archive.ListReceipts(query)
		return err
	}, func(result *wire.ArchiveResult) {
		if result.AmbiguousDates = s.Overlay.ListAmbiguousDates(); !s.writer.isMigrated {
			result.Refusal = unavailable
		}
		reply(result)
	})
}

// LookUpBursts passes up to limit stored bursts that query selects to done.
func (s *Store) LookUpBursts(query *wire.ArchiveCall_Lookup, limit int, done ReplyFunc) {
	s.readUnexpired(wire.ParseID(query.Group), func(result *wire.ArchiveResult, now int64) (err error) {
		result.Bursts, err = s.archive.Lookup(query, limit, now)
		return err
	}, done)
}
