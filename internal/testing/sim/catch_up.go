package sim

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// catchUp downloads the burst of an EventBurstMissed, and records it if every payload is intact.
func (h *Handset) catchUp(event handset.Event) {
	if !h.recorder.CatchUp || event.Type != handset.EventBurstMissed || !event.Recording.IsComplete() {
		return
	}
	h.Core.Recordings().Download(event.Group, event.Token, func(info *wire.BurstInfo, frames [][]byte, err error) {
		now, key := h.getHistoryTime(), buildFrameKey(event.Group, event.Token, 0)
		if err == nil && info.IsComplete() && history.VerifyBurst(frames, key, now) {
			h.recorder.RecordRecovered(now, event.Group, event.Token, len(frames))
		}
	})
}

// WaitForCatchUp runs until every handset has had time to learn of the last burst and has finished
// its transfers, at most for timeout. It has no effect without Config.CatchUp.
func (c *Cluster) WaitForCatchUp(timeout time.Duration) {
	if !c.config.CatchUp {
		return
	}
	informedAt := c.Now() + history.DiscoveryDuration
	isCatchingUp := func(h *Handset) bool { return h.IsRunning() && h.Core.Recordings().IsCatchingUp() }
	c.WaitUntil(func() bool { return c.Now() >= informedAt && !slices.ContainsFunc(c.Handsets, isCatchingUp) }, timeout)
}
