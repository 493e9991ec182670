package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// ringSettlingTime outlasts the handoffs and subscriptions that follow a change of a member.
const ringSettlingTime = 10 * time.Second

// changeTracker knows whether a planned change may be in progress, during which no gap may exceed 200 ms.
type changeTracker struct {
	settledAt      clock.Time
	leavingServers map[wire.ID]bool
}

// observeMember runs after each change of server, whose state is that of member.
func (c *changeTracker) observeMember(now clock.Time, server wire.ID, member overlay.Member) {
	c.settledAt = now.Add(ringSettlingTime)
	delete(c.leavingServers, server)
	if member.State == overlay.StateDraining || member.State == overlay.StateStopping {
		c.leavingServers[server] = true
	}
}

func (c *changeTracker) mayHavePlannedChange(now clock.Time) bool {
	return now < c.settledAt || len(c.leavingServers) > 0
}
