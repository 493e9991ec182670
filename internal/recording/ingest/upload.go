package ingest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/replication"
)

// maxMissingRunCount keeps an UploadReply within one datagram.
const maxMissingRunCount = 64

func (s *Service) handleUploadFrames(session *transport.Session, message *wire.UploadFrames) {
	b := s.findBurst(wire.ParseID(message.Group), message.Token)
	if b == nil || !b.isUploadAdmitted || b.info.Talker != session.Peer().Name {
		return
	}
	// The request has raised FrameCount as far as the definition permits.
	isWithinBurst := uint64(message.FirstSequence)+uint64(len(message.Frames)) <= uint64(b.info.FrameCount)
	isOversized := func(payload []byte) bool { return len(payload) > wire.MaxFramePayloadSize }
	if isWithinBurst && !slices.ContainsFunc(message.Frames, isOversized) {
		b.lastUsed = s.getTime()
		b.addFrames(message.FirstSequence, message.Frames)
		b.awaitUpload()
	}
}

func (s *Service) handleUploadRequest(session *transport.Session, request *wire.UploadRequest) {
	isRefused := func(refusal wire.RecordingRefusal) bool {
		if refusal != accepted {
			session.SendProto(wire.KindUploadReply, &wire.UploadReply{Id: request.Id, Refusal: refusal})
		}
		return refusal != accepted
	}
	s.authorizeUpload(session.Peer().ID, request, func(definition *wire.BurstInfo, refusal wire.RecordingRefusal) {
		if isRefused(refusal) {
			return
		}
		b := s.useBurst(wire.ParseID(request.Group), request.Token)
		if definition != nil {
			b.mergeInfo(definition)
		}
		proceed := func(refusal wire.RecordingRefusal) {
			if b.info != nil {
				refusal = b.checkUpload(session, request)
			} else if s.mayRestoreTicketKey(request) {
				refusal = unavailable
			}
			if !isRefused(refusal) {
				b.continueUpload(session, request)
			}
		}
		b.confirmExpiry(func(refusal wire.RecordingRefusal) {
			hasEveryFrame := request.EndSequence == b.info.GetFrameCount() &&
				request.EndSequence == b.frames.presentCount
			switch {
			case isRefused(refusal):
			case s.findBurst(b.group.id, b.token) != b: // It was evicted meanwhile, and the talker repeats its request.
			case b.isUploadAdmitted || hasEveryFrame && request.EndSequence > 0:
				proceed(accepted)
			default: // The frames that other servers accepted live come first, so that an upload cannot replace them.
				b.gather(replication.AskIndexedStores, proceed)
			}
		})
	})
}

// authorizeUpload refuses a request before it costs memory or a query of the stores, unless this server knows
// the burst, the ticket is authentic, or the handset is or was a member. It passes the ticket's definition to done.
func (s *Service) authorizeUpload(
	handset wire.ID, request *wire.UploadRequest, done func(*wire.BurstInfo, wire.RecordingRefusal),
) {
	id := wire.ParseID(request.Group)
	switch b := s.findBurst(id, request.Token); {
	case request.Token == 0 || request.FirstSequence > request.EndSequence:
		done(nil, notFound)
	case s.isMemoryExhausted():
		done(nil, unavailable)
	case b != nil && b.info != nil:
		done(nil, accepted)
	default:
		s.verifyTicket(id, request.Ticket, func(definition *wire.BurstInfo, refusal wire.RecordingRefusal) {
			if definition.GetToken() == request.Token || refusal != accepted {
				done(definition, refusal)
			} else {
				s.Access.CheckMembership(id, handset, func(_ directory.Entitlement, refusal wire.RecordingRefusal) {
					if refusal == notEntitled && s.Access.IsFormerMember(id, handset) {
						refusal = accepted // checkUpload requires that it was the talker.
					}
					if (refusal != accepted || s.Access.IsUnknownGroup(id)) && s.mayRestoreTicketKey(request) {
						refusal = unavailable
					}
					done(nil, refusal)
				})
			}
		})
	}
}

// mayRestoreTicketKey reports whether a restore may still return the secret of a rejected ticket, or may have done so
// since the rejection. The talker must then keep its burst. No backup has the secret of a fallback group.
func (s *Service) mayRestoreTicketKey(request *wire.UploadRequest) bool {
	id := wire.ParseID(request.Group)
	lostAtMillis, mayBeLost := s.Directory.GetLossTime(id)
	unverified := controller.ParseTicket(request.Ticket)
	return mayBeLost && !id.IsFallbackGroup() && unverified.IsRecorded() &&
		(!s.Store.HasExpired(unverified) || s.Access.IsLossRecent(lostAtMillis))
}

// verifyTicket passes the definition in ticket to done, or nil if the replicas do not accept it.
func (s *Service) verifyTicket(id wire.ID, ticket []byte, done func(*wire.BurstInfo, wire.RecordingRefusal)) {
	definition := s.Controller.AuthenticateTicket(id, ticket)
	if definition != nil || len(ticket) == 0 {
		done(definition, accepted)
		return
	}
	refusal := unavailable
	method := &wire.ArchiveCall_Ticket_{Ticket: &wire.ArchiveCall_Ticket{Group: id.Bytes(), Ticket: ticket}}
	query := replication.Query{Scope: replication.AskReplicas, Group: id, Request: &wire.ArchiveCall{Method: method}}
	query.Collect = func(_ wire.ID, result *wire.ArchiveResult) bool {
		if result.Refusal == accepted {
			refusal = accepted
		}
		if len(result.Bursts) > 0 {
			definition, refusal = result.Bursts[0], accepted
		}
		return definition != nil
	}
	s.Store.AskStores(query, func(silent []wire.ID) {
		if id.IsFallbackGroup() && len(silent) == 0 { // Its range may have no server left.
			refusal = accepted
		}
		done(definition, refusal)
	})
}

func (s *Service) serveTicket(request *wire.ArchiveCall_Ticket) *wire.ArchiveResult {
	id := wire.ParseID(request.Group)
	if definition := s.Controller.AuthenticateTicket(id, request.Ticket); definition != nil {
		return &wire.ArchiveResult{Bursts: []*wire.BurstInfo{definition}}
	}
	if !s.Locations.HasCurrentReplica(id) {
		return &wire.ArchiveResult{Refusal: unavailable}
	}
	return &wire.ArchiveResult{}
}

func (b *Burst) getUploadFrameLimit() uint32 {
	if b.info.Priority >= floor.EmergencyPriority && !b.info.IsVoiceMessage() {
		return b.info.FrameLimit + uint32(floor.MaxEmergencyBacklog/wire.FrameDuration)
	}
	return b.info.FrameLimit
}

func (b *Burst) checkUpload(session *transport.Session, request *wire.UploadRequest) wire.RecordingRefusal {
	switch isLonger := request.EndSequence > b.info.FrameCount; {
	case b.info.Talker != session.Peer().Name:
		return notEntitled
	case isLonger && (b.info.IsFinal || request.EndSequence > b.getUploadFrameLimit()):
		return exceedsHold
	case b.service.Store.HasExpired(b.info):
		return notFound
	case b.isTooLarge:
		return tooLarge
	}
	return accepted
}

func (b *Burst) continueUpload(session *transport.Session, request *wire.UploadRequest) {
	if request.IsUrgent {
		b.requestImmediateCommit()
	}
	b.isUploadAdmitted, b.uploader, b.uploadID = true, session, request.Id
	b.info.FrameCount, b.info.IsFinal = max(b.info.FrameCount, request.EndSequence), b.info.IsFinal || request.IsFinal
	switch missing := b.frames.listMissing(request.FirstSequence, request.EndSequence, maxMissingRunCount); {
	case !b.info.IsRecorded():
		b.notifyWatchers()
		b.replyToUploader(&wire.UploadReply{Refusal: notRecorded})
	case len(missing) > 0:
		b.replyToUploader(&wire.UploadReply{Missing: missing})
	case b.info.PresentFrameCount == 0:
		b.replyToUploader(&wire.UploadReply{Stored: b.info})
	case b.isStored():
		b.replyToUploader(&wire.UploadReply{Stored: b.stored})
	default:
		session.SendProto(wire.KindUploadReply, &wire.UploadReply{Id: request.Id})
		b.store()
	}
}

// replyToUploader ends the wait of the talker, if it waits.
func (b *Burst) replyToUploader(reply *wire.UploadReply) {
	if b.uploader != nil && !b.uploader.IsClosed() {
		reply.Id = b.uploadID
		b.uploader.SendProto(wire.KindUploadReply, reply)
	}
	b.uploader = nil
}

// requestImmediateCommit makes the storage servers commit without waiting for other bursts.
func (b *Burst) requestImmediateCommit() {
	for index, server := range b.storageServers {
		if b.phase == phaseStoring && !b.isUrgent && !server.IsZero() {
			partner := b.storageServers[1-index]
			offer := &wire.ArchiveCall_Copy{Info: proto.CloneOf(b.info), Partner: partner.Bytes(), IsUrgent: true}
			b.service.Store.SendCopy(server, offer, func(wire.RecordingRefusal) {})
		}
	}
	b.isUrgent = true
}
