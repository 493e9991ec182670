package recordingclient

import "ringtalk/internal/base/wire"

// playoutCounter has frames that are not yet in the deliveredCount of their tokenRange. It keeps the
// per-frame path within the Client's own memory.
type playoutCounter struct {
	group      wire.ID
	token      uint64
	frameCount uint32
}

// ObservePlayout counts a frame that was handed to the application.
func (c *Client) ObservePlayout(group wire.ID, token uint64) {
	for index := range c.playouts {
		if counter := &c.playouts[index]; counter.token == token && counter.group == group {
			counter.frameCount++
			return
		}
	}
	if !c.config.ReportsPlayout {
		c.flushPlayouts()
		copy(c.playouts[1:], c.playouts[:])
		c.playouts[0] = playoutCounter{group, token, 1}
	}
}

func (c *Client) flushPlayouts() {
	for index := range c.playouts {
		counter := &c.playouts[index]
		if state := c.groups[counter.group]; counter.frameCount > 0 && state != nil {
			if played := state.findTokenRange(counter.token); played != nil {
				played.deliveredCount += counter.frameCount
			}
		}
		counter.frameCount = 0
	}
}

// ReportUnheard says that the user did not hear one frame that was handed to the application. With
// Config.ReportsPlayout it only gives the reason.
func (c *Client) ReportUnheard(group string, token uint64, reason Reason) {
	state := c.groups[wire.GroupID(group)]
	if state == nil || token == 0 || token > state.latestToken || c.isStandby {
		return
	}
	unheard := state.reopenToken(token)
	if unheard.isPlayedWhole() && !c.config.ReportsPlayout {
		unheard.request.LimitDelay(playoutTimeout) // It waits for correctionTimeout.
	}
	if unheard.reason = reason; !c.config.ReportsPlayout {
		unheard.unheardCount++
	}
}

// ReportPlayed says how many frames of a burst the user has heard live in all. It requires Config.ReportsPlayout.
func (c *Client) ReportPlayed(group string, token uint64, frameCount int) {
	state := c.addNamedGroup(group)
	if state == nil || token == 0 || !c.config.ReportsPlayout {
		return
	}
	played := state.reopenToken(token)
	played.deliveredCount = max(played.deliveredCount, uint32(min(max(frameCount, 0), wire.SequenceLimit)))
	played.hasPlayoutReport, played.isReported = true, false
	played.queryAfter(0)
}
