package forwarder

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// Observer is the server's recording service, which only observes the live path.
type Observer interface {
	// HandleTalk receives each batch that the local replica has authorized. It does not retain batch.
	HandleTalk(batch *wire.FrameBatch)
	// HandleEndedToken receives SubscribeReply.EndedToken of a parent.
	HandleEndedToken(group wire.ID, token *uint64)
	// GetEndedToken returns the value of SubscribeReply.EndedToken.
	GetEndedToken(group wire.ID) *uint64
}

type absentObserver struct{}

func (absentObserver) HandleTalk(*wire.FrameBatch)       {}
func (absentObserver) HandleEndedToken(wire.ID, *uint64) {}
func (absentObserver) GetEndedToken(wire.ID) *uint64     { return nil }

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
