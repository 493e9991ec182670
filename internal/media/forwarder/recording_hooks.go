package forwarder

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// Observer is the server's recording service, which only observes the live path.
type Observer interface {
	// HandleTalk receives each batch that the local replica has authorized. It does not retain batch.
	HandleTalk(batch *wire.FrameBatch)
	// HandleParentReply receives each SubscribeReply of a parent. It does not retain reply.
	HandleParentReply(group wire.ID, reply *wire.SubscribeReply)
	// CompleteReply sets the fields of reply that describe the group's recordings.
	CompleteReply(group wire.ID, reply *wire.SubscribeReply)
}

type absentObserver struct{}

func (absentObserver) HandleTalk(*wire.FrameBatch)                     {}
func (absentObserver) HandleParentReply(wire.ID, *wire.SubscribeReply) {}
func (absentObserver) CompleteReply(wire.ID, *wire.SubscribeReply)     {}

// SetObserver sets the only observer.
func (s *Service) SetObserver(observer Observer) { s.observer = observer }

// advanceEndedToken corrects the token that a server without a replica has from its parents' replies, which are seconds
// old, by the frames that it has received. A handset that joins would otherwise count earlier bursts as missed.
func (t *stream) advanceEndedToken(reply *wire.SubscribeReply) {
	token := t.buffer.Burst().Token
	if t.isSource() || reply.EndedToken == nil || token <= reply.GetEndedToken() {
		return
	}
	if reply.IsHeld = !t.buffer.HasEnded() || t.getTime().Sub(t.buffer.LastArrival()) <= subscription.PlayoutDeadline; reply.IsHeld {
		token--
	}
	reply.EndedToken = &token
}

// SendToSubscribers sends message once to each admitted subscriber of group.
func (s *Service) SendToSubscribers(group wire.ID, kind wire.Kind, message proto.Message) {
	if t := s.streams[group]; t != nil {
		for _, child := range t.subscribers {
			if child.mode != wire.SubscribeMode_SUBSCRIBE_MODE_NONE {
				child.session.SendProto(kind, message)
			}
		}
	}
}
