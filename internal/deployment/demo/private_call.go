package demo

import (
	"context"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const answerDelay = time.Second

// noteCall reports whether event concerns a private call.
func (c *crew) noteCall(event client.Event) bool {
	if !wire.IsCallGroup(event.Group) {
		return false
	}
	switch event.Type {
	case client.EventBurstStarted:
		c.logger.Printf("%-12s %s hears %s", event.Group, c.name, event.Talker)
	case client.EventBurstEnded, client.EventGranted:
		select {
		case c.callEvents <- event:
		default:
		}
	}
	return true
}

// answerCalls answers each burst of a private call with the crew's melody.
func (c *crew) answerCalls(ctx context.Context, handset *client.Handset, frames [][]byte) {
	for {
		select {
		case <-ctx.Done():
			return
		case event := <-c.callEvents:
			if event.Type == client.EventGranted {
				c.sendBurst(handset, event.Group, frames)
			} else if clock.Sleep(ctx, answerDelay) {
				_, _ = handset.Press(event.Group, client.PriorityNormal) // An open press is the answer already.
			}
		}
	}
}
