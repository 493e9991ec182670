package ingest

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/replication"
)

// ServeCall implements replication.Cache.
func (s *Service) ServeCall(caller wire.ID, request *wire.ArchiveCall, reply replication.ReplyFunc) {
	switch method := request.Method.(type) {
	case *wire.ArchiveCall_Lookup_:
		s.serveLookup(caller, method.Lookup, reply)
	case *wire.ArchiveCall_Read_:
		s.serveRead(method.Read, reply)
	case *wire.ArchiveCall_Copy_:
		s.serveCopy(caller, method.Copy, reply)
	case *wire.ArchiveCall_Ticket_:
		reply(s.serveTicket(method.Ticket))
	case *wire.ArchiveCall_Handover:
		reply(&wire.ArchiveResult{Refusal: s.acceptFrames(method.Handover)})
	default:
		reply(&wire.ArchiveResult{Refusal: unavailable})
	}
}

func (s *Service) serveCopy(caller wire.ID, request *wire.ArchiveCall_Copy, reply replication.ReplyFunc) {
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
	s.Store.AcceptWrites(caller, request.PartnerBootId, []*archive.Write{write}, isUrgent,
		func(result *wire.ArchiveResult) {
			if isAmendment && result.Refusal == accepted {
				s.Locations.AddAmendment(id, info)
			}
			if b := s.findBurst(id, info.Token); b != nil && result.Refusal == accepted && info.IsComplete() {
				b.archived = info
				b.dropUnrequestedFrames()
			}
			if result.Refusal == accepted {
				s.Store.CheckRetention(info, isAmendment)
			}
			reply(result)
		})
}

// hasVersion reports whether the burst has as many frames as info, and is final if that is.
func (b *Burst) hasVersion(info *wire.BurstInfo) bool {
	return b.frames.presentCount >= info.PresentFrameCount && (b.info.GetIsFinal() || !info.IsFinal)
}
