package browser

import (
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/media/subscription"
)

const (
	// From overdueDelay until maxBurstSilence after the latest frame of a burst, the page gets a write per
	// keepaliveInterval. It can thus tell a late talker from a late gateway or link, and asks its standby for audio
	// only in the second case.
	overdueDelay      = 95 * time.Millisecond
	maxBurstSilence   = 400 * time.Millisecond
	keepaliveInterval = 40 * time.Millisecond
	// probeCount outlasts most runs of lost packets, and probeInterval keeps TCP from merging the probes.
	probeCount    = 6
	probeInterval = 6 * time.Millisecond
)

// estimateMargin covers the error of assuming that the talker's and the listener's links are symmetric.
const estimateMargin = 10 * time.Millisecond

var keepaliveMessage = []byte(`{"type":"keepalive"}`)

// sendProbes sends small TCP segments. The first that arrives makes TCP retransmit the lost ones before it, which
// would otherwise wait for further audio or for a timeout of over 200 ms.
func (p *page) sendProbes() {
	if p.isProbing.Swap(true) {
		return
	}
	go func() {
		defer p.isProbing.Store(false)
		for range probeCount {
			time.Sleep(probeInterval)
			p.socket.Send(websocket.MessageText, keepaliveMessage)
		}
	}()
}

// audioOutput is the client.FrameSink of a page. It is safe for concurrent use.
type audioOutput struct {
	page *page

	mutex     sync.Mutex
	isStandby bool
	// hasQueuedFrames says that WriteFrame has queued something since the latest Flush.
	hasQueuedFrames bool
	flushedAt       client.Time
	encoded         []byte
	// activeGroups has the bursts in progress.
	activeGroups   map[string]*activeBurst
	withheldFrames []withheldFrame
}

type activeBurst struct {
	start EventFields
	// isReported says that the page has been sent start since it last selected ModeStandby.
	isReported bool
	// writtenAt is the time of start or of the latest frame.
	writtenAt client.Time
}

type withheldFrame struct {
	group   string
	expiry  client.Time
	encoded []byte
}

// ExpectBurst implements client.FrameSink.
func (a *audioOutput) ExpectBurst(group string) { a.page.gateway.floors.signalChange(group, false) }

// ConfirmFrames implements client.FrameSink.
func (a *audioOutput) ConfirmFrames(group string, token uint64, endSequence uint32) {
	if a.page.version == protocolVersion {
		a.page.sendEvent(EventFields{Type: EventFramesConfirmed, Group: group, Token: token, FrameCount: int(endSequence)})
	}
}

// GetOutputDelay implements client.FrameSink.
func (a *audioOutput) GetOutputDelay() time.Duration { return a.page.getLinkDelay() + estimateMargin }

// WriteFrame implements client.FrameSink.
func (a *audioOutput) WriteFrame(now client.Time, frame client.Frame) {
	// The page plays a frame only if it can end before expiry. frame.Delay includes the delay of its downlink, and
	// its conversion errs early by that of its uplink.
	maxAge := subscription.PlayoutDeadline + client.FrameDuration + 2*a.page.getLinkDelay()
	expiry := now.Add(min(frame.Lifetime, maxAge-frame.Delay))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sent := Frame{frame.Group, frame.Token, frame.Sequence, convertToMillis(expiry), frame.Payload}
	a.encoded = sent.Append(a.encoded[:0])
	if a.isStandby {
		a.discardExpiredFrames(now)
		a.withheldFrames = append(a.withheldFrames, withheldFrame{frame.Group, expiry, slices.Clone(a.encoded)})
	} else {
		a.queueFrame(now, frame.Group, a.encoded)
	}
}

func (a *audioOutput) discardExpiredFrames(now client.Time) {
	a.withheldFrames = slices.DeleteFunc(a.withheldFrames, func(old withheldFrame) bool { return old.expiry <= now })
}

func (a *audioOutput) queueFrame(now client.Time, group string, encoded []byte) {
	if burst := a.activeGroups[group]; burst != nil {
		if !burst.isReported {
			a.page.sendEvent(burst.start)
		}
		burst.isReported, burst.writtenAt = true, now
	}
	a.hasQueuedFrames = true
	a.page.socket.Queue(websocket.MessageBinary, encoded)
}

// Flush implements client.FrameSink.
func (a *audioOutput) Flush(now client.Time) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if dueAt := a.computeKeepaliveTime(now); !a.hasQueuedFrames && dueAt != 0 && dueAt <= now {
		a.page.socket.Queue(websocket.MessageText, keepaliveMessage)
		a.hasQueuedFrames = true
	}
	if a.hasQueuedFrames {
		a.hasQueuedFrames, a.flushedAt = false, now
		a.page.socket.Flush()
	}
	return max(a.computeKeepaliveTime(now).Sub(now), 0)
}

// computeKeepaliveTime returns when the page needs a keepalive if no frame arrives, or zero for never.
func (a *audioOutput) computeKeepaliveTime(now client.Time) client.Time {
	// The first frames of a burst precede its start.
	isActive := len(a.activeGroups) > 0 || a.flushedAt == now
	if !isActive || a.isStandby || a.page.version < protocolVersion {
		return 0
	}
	writtenAt := a.flushedAt
	for _, burst := range a.activeGroups {
		if now.Sub(burst.writtenAt) < maxBurstSilence {
			writtenAt = min(writtenAt, burst.writtenAt)
		}
	}
	return max(writtenAt.Add(overdueDelay), a.flushedAt.Add(keepaliveInterval))
}

func (a *audioOutput) isWithholding() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isStandby
}

// setStandby starts to withhold frames, or sends those that can still play.
func (a *audioOutput) setStandby(isStandby bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isStandby = isStandby; isStandby {
		for _, burst := range a.activeGroups {
			burst.isReported = false
		}
		return
	}
	now := client.Now()
	a.discardExpiredFrames(now)
	for _, frame := range a.withheldFrames {
		a.queueFrame(now, frame.group, frame.encoded)
	}
	a.withheldFrames = nil
	a.page.socket.Flush()
}

func (a *audioOutput) startBurst(start EventFields) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeGroups[start.Group] = &activeBurst{start, !a.isStandby, client.Now()}
	if a.isStandby {
		a.page.sendMessage(gatewayMessage{"type": "announcement", "group": start.Group})
	} else {
		a.page.sendEvent(start)
	}
}

// endBurst takes an EventBurstEnded or an EventLeft.
func (a *audioOutput) endBurst(end EventFields) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if burst := a.activeGroups[end.Group]; end.Type == client.EventLeft || burst != nil && burst.isReported {
		a.page.sendEvent(end)
	}
	delete(a.activeGroups, end.Group)
}
