package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// partialBatchTimeout outlasts the interval between two partial batches, which may have a complete one between them.
const partialBatchTimeout = 2*wire.FrameDuration + 30*time.Millisecond

// partialBatch is a talker's latest wire.KindPartialTalk. To the rest of the system it is a wire.KindTalk that
// the network has delayed or lost, so it needs no rule of authorization or expiry of its own.
type partialBatch struct {
	message     []byte
	token       uint64
	endSequence uint32
	timer       *clock.Timer
}

func (p *partialBatch) isCoveredBy(token uint64, endSequence uint32) bool {
	return token > p.token || token == p.token && endSequence >= p.endSequence
}

// newPartialTalkHandler returns the handler of wire.KindPartialTalk. It keeps one message per subscription.
func (s *Service) newPartialTalkHandler() func(*transport.Session, []byte) {
	var batch wire.FrameBatch
	batches := map[*subscriber]*partialBatch{}
	return func(session *transport.Session, message []byte) {
		if batch.Parse(message) != nil || len(message) > transport.MaxUnfragmentedSize {
			s.endpoint.CountDrop(transport.DropMalformed)
			return
		}
		talker := s.findSubscriber(session, batch.Group)
		if talker == nil || !talker.isAuthorized {
			s.endpoint.CountDrop(transport.DropUnauthorized)
			return
		}
		if batches[talker] == nil {
			batches[talker] = &partialBatch{timer: s.env.Scheduler.NewTimer(func() {
				overdue, buffer := batches[talker], &talker.stream.buffer
				delete(batches, talker)
				if !session.IsClosed() && !overdue.isCoveredBy(buffer.Burst().Token, buffer.NextSequence()) {
					s.handleTalk(session, overdue.message)
				}
			})}
		}
		if latest := batches[talker]; latest.isCoveredBy(batch.Token, batch.EndSequence()) {
			latest.message = append(latest.message[:0], message...)
			latest.token, latest.endSequence = batch.Token, batch.EndSequence()
			latest.timer.ResetAfter(partialBatchTimeout)
		}
	}
}
