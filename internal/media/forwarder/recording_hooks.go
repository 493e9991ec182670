package forwarder

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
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
