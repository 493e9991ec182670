package recording

import (
	"errors"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/recording/archive"
)

// This file is the server as a store: it takes copies from the others, and reads its archive.

func (s *Service) serveCopy(caller wire.ID, request *wire.ArchiveCall_Copy, reply replyFunc) {
	info := request.Info
	if !info.IsRecorded() {
		reply(&wire.ArchiveResult{Refusal: unavailable})
		return
	}
	id, isAmendment := wire.GroupID(info.Group), request.IsAmendment
	if b := s.findBurst(id, info.Token); b != nil && len(request.Audio) > 0 && !b.hasVersion(info) {
		isAmendment = isAmendment || b.mayHaveSettled()
		if b.mergeAudio(info, request.Audio) != nil {
			reply(&wire.ArchiveResult{Refusal: unavailable})
			return
		}
	}
	write := &archive.Write{Record: &wire.ArchiveRecord{Info: info, Partner: request.Partner}, Audio: request.Audio}
	isUrgent := request.IsUrgent || len(request.Audio) == 0 && info.PresentFrameCount > 0
	s.acceptWrites(caller, request.PartnerBootId, []*archive.Write{write}, isUrgent, func(result *wire.ArchiveResult) {
		if isAmendment && result.Refusal == accepted {
			s.locations.AddAmendment(id, info)
		}
		if b := s.findBurst(id, info.Token); b != nil && result.Refusal == accepted && info.IsComplete() {
			b.archived = info
			b.dropUnrequestedFrames()
		}
		if result.Refusal == accepted {
			s.checkRetention(info, isAmendment)
		}
		reply(result)
	})
}

// hasVersion reports whether the burst has as many frames as info, and is final if that is.
func (b *burst) hasVersion(info *wire.BurstInfo) bool {
	return b.frames.presentCount >= info.PresentFrameCount && (b.info.GetIsFinal() || !info.IsFinal)
}

func (s *Service) serveReports(caller wire.ID, request *wire.ArchiveCall_Reports, reply replyFunc) {
	var writes []*archive.Write
	for _, report := range request.Reports {
		writes = append(writes, &archive.Write{Record: &wire.ArchiveRecord{Report: report, Partner: request.Partner}})
	}
	s.acceptWrites(caller, request.PartnerBootId, writes, request.IsUrgent, reply)
}

// acceptWrites commits the copies that caller has sent, and takes over their location and repair.
func (s *Service) acceptWrites(
	caller wire.ID, partnerBootID uint64, writes []*archive.Write, isUrgent bool, reply replyFunc,
) {
	if isLeaving(s.layers.Overlay.Self()) {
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
		case err != nil, isLeaving(s.layers.Overlay.Self()): // A drain may have passed this record already.
			result.Refusal = unavailable
		default:
			for _, write := range writes {
				s.adoptRecord(caller, partnerBootID, write)
			}
		}
		reply(result)
	})
}

func (s *Service) adoptRecord(caller wire.ID, partnerBootID uint64, write *archive.Write) {
	record, partner := write.Record, wire.ParseID(write.Record.Partner)
	s.locations.AddRecord(archive.GetGroup(record), max(record.Info.GetToken(), record.Report.GetToken()))
	s.repair.sharedBytes[partner] += write.AddedBytes
	switch member, _ := s.layers.Overlay.GetMember(caller); {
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
func (s *Service) readArchive(read func(result *wire.ArchiveResult, now int64) error, done replyFunc) {
	if w := &s.writer; w.state == storeStateOpening && len(w.earlyReads) < maxWaiterCount {
		w.earlyReads = append(w.earlyReads, func() { s.readArchive(read, done) })
		return
	}
	var err error
	result, now := &wire.ArchiveResult{}, s.getWallMillis()
	isStarted := s.writer.isOpen && s.volume.RunRead(func() { err = read(result, now) }, func() {
		if err != nil {
			s.reportDiskError(err)
			s.writer.timer.ResetIfEarlier(s.getTime().Add(commitInterval)) // A commit determines whether the store has failed.
			result.Refusal = unavailable
		}
		done(result)
	})
	if !isStarted {
		done(&wire.ArchiveResult{Refusal: unavailable})
	}
}

// readStoredBurst reads the disk. It discards a damaged copy.
func (s *Service) readStoredBurst(id wire.ID, token uint64, done replyFunc) {
	var damaged *wire.ArchiveRecord
	s.readUnexpired(func(result *wire.ArchiveResult, now int64) error {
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
func (s *Service) discardDamaged(records ...*wire.ArchiveRecord) {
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
func (s *Service) visitRecords(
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

func (s *Service) reportDiskError(err error) {
	// The errors whose number is a power of two are logged, so that a broken disk does not flood the log.
	if s.stats.DiskErrors++; s.stats.DiskErrors&(s.stats.DiskErrors-1) == 0 {
		s.env.Logger.Error("the recordings' storage reports an error", "error", err, "error_count", s.stats.DiskErrors)
	}
}
