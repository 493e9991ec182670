package proxyset

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

// profileTimeout is how long after a server's first refusal the profile, which names the call's peer, is awaited.
const profileTimeout = 30 * time.Second

// callReopener requests a private call again, because that accepts no press wire.CallPressWindow after its last request.
type callReopener struct {
	handset *client.Handset
	group   string
	// refusedAt is the time of the first refusal for which the profile had no such call, or zero.
	refusedAt time.Time
	// latest is the outcome of the latest request, or nil.
	latest atomic.Pointer[callOutcome]
}

type callOutcome struct {
	isPending bool
	err       error
	at        time.Time
}

// reopenCall is floorproxy.Proxy.ReopenGroup.
func (c *callReopener) reopenCall() (mayReopen bool) {
	switch latest := c.latest.Load(); {
	case latest == nil:
	case latest.isPending:
		return true
	case errors.Is(latest.err, client.ErrCallNotPermitted), errors.Is(latest.err, client.ErrNoSuchHandset):
		c.latest.Store(nil) // Later speech asks again.
		return false
	case latest.err == nil && time.Since(latest.at) < wire.CallPressWindow/2:
		return true
	}
	calls := c.handset.Profile().Calls
	index := slices.IndexFunc(calls, func(call client.RecentCall) bool { return call.Group == c.group })
	if index < 0 {
		if c.refusedAt.IsZero() {
			c.refusedAt = time.Now()
		}
		return time.Since(c.refusedAt) < profileTimeout
	}
	c.latest.Store(&callOutcome{isPending: true})
	c.handset.Post(func(inline *client.InlineHandset) {
		inline.StartCall(calls[index].Peer, func(_ client.StartedCall, err error) {
			c.latest.Store(&callOutcome{err: err, at: time.Now()})
		})
	})
	return true
}
