package recording

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// maxMissingRunCount keeps an UploadReply within one datagram.
	maxMissingRunCount = 64
	// Listeners poll a burst promptly for longer than lateUploadAge after its hold.
	lateUploadAge = 2 * time.Second
)

func (s *Service) handleUploadFrames(session *transport.Session, message *wire.UploadFrames) {
	b := s.findBurst(wire.ParseID(message.Group), message.Token)
	if b == nil || !b.isUploadAdmitted || b.info.Talker != session.Peer().Name {
		return
	}
	b.lastUsed = s.getTime()
	for index, payload := range message.Frames {
		// The request has raised FrameCount as far as the hold permits.
		sequence := uint64(message.FirstSequence) + uint64(index)
		if sequence < uint64(b.info.FrameCount) && len(payload) <= wire.MaxFramePayloadSize {
			b.addFrame(uint32(sequence), payload)
		}
	}
	b.scheduleSettlement()
}

func (s *Service) handleUploadRequest(session *transport.Session, request *wire.UploadRequest) {
	refuse := func(refusal wire.RecordingRefusal) {
		session.SendProto(wire.KindUploadReply, &wire.UploadReply{Id: request.Id, Refusal: refusal})
	}
	if request.Token == 0 || request.FirstSequence > request.EndSequence {
		refuse(notFound)
		return
	}
	if s.burstCount >= maxBurstCount || s.stats.MemoryBytes > maxMemoryBytes {
		refuse(unavailable)
		return
	}
	b := s.useBurst(wire.ParseID(request.Group), request.Token)
	proceed := func(refusal wire.RecordingRefusal) {
		if b.info != nil {
			refusal = b.checkUpload(session, request)
		}
		if refusal != accepted {
			refuse(refusal)
			return
		}
		b.continueUpload(session, request)
	}
	// The frames that other servers accepted live come first, so that an upload cannot replace them.
	hasEveryFrame := b.info != nil && b.info.PresentFrameCount == b.info.FrameCount && request.EndSequence == b.info.FrameCount
	if b.isUploadAdmitted || hasEveryFrame && request.EndSequence > 0 {
		proceed(accepted)
	} else {
		b.gather(proceed)
	}
}

func (b *burst) checkUpload(session *transport.Session, request *wire.UploadRequest) wire.RecordingRefusal {
	switch isLonger := request.EndSequence > b.info.FrameCount; {
	case b.info.Talker != session.Peer().Name:
		return notEntitled
	case isLonger && b.info.IsFinal:
		return exceedsHold
	case isLonger && request.EndSequence > b.getFrameLimit() && b.hasSilentSource:
		return unavailable // The replica that saw the whole hold may be the silent one.
	case isLonger && request.EndSequence > b.getFrameLimit():
		return exceedsHold
	case b.isTooLarge:
		return tooLarge
	}
	return accepted
}

func (b *burst) continueUpload(session *transport.Session, request *wire.UploadRequest) {
	s := b.service
	if !b.isUploadAdmitted {
		b.isUploadAdmitted, b.isAnnouncementDue = true, b.info.PresentFrameCount == 0 && !b.wasCompleteElsewhere
	}
	if request.IsUrgent {
		b.requestImmediateCommit()
	}
	b.uploader, b.uploadID = session, request.Id
	b.info.FrameCount, b.info.IsFinal = max(b.info.FrameCount, request.EndSequence), b.info.IsFinal || request.IsFinal
	if b.info.StartedAtMs == 0 {
		b.info.StartedAtMs = s.getWallMillis() - getEndMillis(b.info, b.info.FrameCount)
	}
	if !b.info.IsRecorded() {
		b.replyToUploader(&wire.UploadReply{Refusal: notRecorded})
		return
	}
	if missing := b.listMissing(request.FirstSequence, request.EndSequence, maxMissingRunCount); len(missing) > 0 {
		isLate := s.getWallMillis()-getEndMillis(b.info, b.info.FrameCount) > lateUploadAge.Milliseconds()
		b.uploader, b.isAnnouncementDue = nil, b.isAnnouncementDue || isLate
		session.SendProto(wire.KindUploadReply, &wire.UploadReply{Id: request.Id, Missing: missing})
		return
	}
	b.answerPollers()
	if b.isAnnouncementDue && b.info.PresentFrameCount > 0 {
		b.isAnnouncementDue = false
		s.announceBurst(b)
	}
	switch {
	case b.info.PresentFrameCount == 0:
		b.writeHold()
		b.replyToUploader(&wire.UploadReply{Stored: b.info})
	case b.isStored():
		b.replyToUploader(&wire.UploadReply{Stored: b.stored})
	default:
		session.SendProto(wire.KindUploadReply, &wire.UploadReply{Id: request.Id})
		b.store()
	}
}

// replyToUploader sends the outcome to the talker that waits for it, if any.
func (b *burst) replyToUploader(reply *wire.UploadReply) {
	if b.uploader != nil && !b.uploader.IsClosed() {
		reply.Id = b.uploadID
		b.uploader.SendProto(wire.KindUploadReply, reply)
	}
	b.uploader = nil
}
