package client

import (
	"context"

	"ringtalk/internal/network/eventloop"
)

// ShareServerLoop returns a Loop for a gateway that runs on the event loop of its server's port. Its Close leaves that
// running.
func ShareServerLoop(server *eventloop.Port) *Loop {
	lifetime, stop := context.WithCancel(context.Background())
	events := server.Loop()
	go func() {
		defer stop()
		select {
		case <-events.Done():
		case <-lifetime.Done():
		}
	}()
	return &Loop{events: events, lifetime: lifetime, stop: stop}
}
