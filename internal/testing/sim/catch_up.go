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
	if !h.user.CatchUp || event.Type != handset.EventBurstMissed || !event.Recording.IsComplete() {
		return
	}
	h.Core.Recordings().Download(event.Group, event.Token, func(info *wire.BurstInfo, frames [][]byte, err error) {
		if err == nil && info.IsComplete() {
			h.user.HandleDownload(h.getHistoryTime(), event.Group, event.Token, frames)
		}
	})
}

// VerifyRecording reports whether each of frames is what the talker of the burst captured.
func (h *Handset) VerifyRecording(group string, token uint64, frames [][]byte) bool {
	return history.VerifyBurst(frames, group, token, h.getHistoryTime())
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
