package demo

import (
	"context"

	"ringtalk/client"
)

func (c *crew) noteOrder(event client.Event) {
	hasEnded := event.Type == client.EventBurstEnded || event.Type == client.EventReplayEnded
	switch {
	case event.Group != c.group:
	case event.IsOrder:
		c.orderToken = event.Token
	case hasEnded && event.Token == c.orderToken && len(c.heardOrders) < cap(c.heardOrders):
		c.heardOrders <- event.Token
	}
}

// acknowledgeOrders answers each order in the crew's group. The handset links the crew's next burst as the read-back.
func (c *crew) acknowledgeOrders(ctx context.Context, handset *client.Handset) {
	for {
		select {
		case <-ctx.Done():
			return
		case token := <-c.heardOrders:
			if handset.AcknowledgeOrder(ctx, c.group, token) == nil {
				c.logger.Printf("%-12s %s acknowledged order %d", c.group, c.name, token)
			}
		}
	}
}
