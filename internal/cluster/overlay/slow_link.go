package overlay

import (
	"time"

	"ringtalk/internal/base/wire"
)

// A server's link is slow from a round trip of slowRoundTrip to each peer in another site, until one is below
// fastRoundTrip. As a controller it would need more than the 2 s of a press.
const (
	slowRoundTrip = 200 * time.Millisecond
	fastRoundTrip = 150 * time.Millisecond
)

// IsLinkSlow reports whether the server has said that its own link is slow. Only it can tell that from the
// slow link of a peer.
func (o *Overlay) IsLinkSlow(id wire.ID) bool {
	if id == o.self.ID {
		return o.isLinkSlow
	}
	link := o.links[id]
	return link != nil && link.isLinkSlow
}

func (o *Overlay) assessOwnLink() {
	limit := slowRoundTrip
	if o.isLinkSlow {
		limit = fastRoundTrip
	}
	// An overlay with one site has only local peers.
	var peerCounts, slowCounts struct{ local, remote int }
	for _, link := range o.linkList {
		entry := o.members[link.id]
		if link.watchCount == 0 || entry == nil || link.isDown && o.env.Scheduler.Since(link.unhealthySince) > stabilityPeriod {
			continue
		}
		peerCount, slowCount := &peerCounts.remote, &slowCounts.remote
		if entry.Site == o.self.Site {
			peerCount, slowCount = &peerCounts.local, &slowCounts.local
		}
		if *peerCount++; estimateRoundTrip(o.selectSession(link)) >= limit {
			*slowCount++
		}
	}
	if peerCounts.remote == 0 {
		peerCounts.remote, slowCounts.remote = peerCounts.local, slowCounts.local
	}
	if isSlow := peerCounts.remote > 1 && slowCounts.remote == peerCounts.remote; isSlow != o.isLinkSlow {
		o.isLinkSlow = isSlow
		o.env.Logger.Info("the round trip to the other servers has changed", "is_slow", isSlow)
		o.announceHealth()
	}
}
