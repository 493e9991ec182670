package browser

import (
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/media/subscription"
)

// keepaliveInterval is the longest silence toward a page during a burst. A page can thus tell a late talker
// from a late gateway, and asks its standby for audio only in the second case.
const keepaliveInterval = 100 * time.Millisecond

// estimateMargin covers the error of assuming that the talker's and the listener's links are symmetric.
const estimateMargin = 10 * time.Millisecond

var keepaliveMessage = []byte(`{"type":"keepalive"}`)

// audioOutput is the client.FrameSink of a page. It is safe for concurrent use.
type audioOutput struct {
	page *page

	mutex     sync.Mutex
	isStandby bool
	// hasQueuedFrames says that WriteFrame has queued something since the latest Flush.
	hasQueuedFrames bool
	encoded         []byte
	// activeGroups has the bursts in progress.
	activeGroups   map[string]*activeBurst
	withheldFrames []withheldFrame
}

type activeBurst struct {
	start EventFields
	// isReported says that the page has been sent start since it last selected ModeStandby.
	isReported bool
}

type withheldFrame struct {
	group   string
	expiry  client.Time
	encoded []byte
}

// ExpectBurst implements client.FrameSink.
func (a *audioOutput) ExpectBurst(group string) { a.page.gateway.floors.signalChange(group, false) }

// WriteFrame implements client.FrameSink.
func (a *audioOutput) WriteFrame(now client.Time, frame client.Frame) {
	// The page plays a frame only if it can end before expiry. Its conversion errs early by its uplink's delay.
	maxAge := subscription.PlayoutDeadline + client.FrameDuration - estimateMargin + a.page.getLinkDelay()
	expiry := now.Add(min(frame.Lifetime, maxAge-frame.Delay))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sent := Frame{frame.Group, frame.Token, frame.Sequence, convertToMillis(expiry), frame.Payload}
	a.encoded = sent.Append(a.encoded[:0])
	if a.isStandby {
		a.discardExpiredFrames(now)
		a.withheldFrames = append(a.withheldFrames, withheldFrame{frame.Group, expiry, slices.Clone(a.encoded)})
	} else {
		a.queueFrame(frame.Group, a.encoded)
	}
}

func (a *audioOutput) discardExpiredFrames(now client.Time) {
	a.withheldFrames = slices.DeleteFunc(a.withheldFrames, func(old withheldFrame) bool { return old.expiry <= now })
}

func (a *audioOutput) queueFrame(group string, encoded []byte) {
	if burst := a.activeGroups[group]; burst != nil && !burst.isReported {
		burst.isReported = true
		a.page.sendEvent(burst.start)
	}
	a.hasQueuedFrames = true
	a.page.socket.Queue(websocket.MessageBinary, encoded)
}

// Flush implements client.FrameSink.
func (a *audioOutput) Flush() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.hasQueuedFrames {
		if a.isStandby || len(a.activeGroups) == 0 || a.page.version < protocolVersion {
			return 0
		}
		a.page.socket.Queue(websocket.MessageText, keepaliveMessage)
	}
	a.hasQueuedFrames = false
	a.page.socket.Flush()
	return keepaliveInterval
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
	a.discardExpiredFrames(client.Now())
	for _, frame := range a.withheldFrames {
		a.queueFrame(frame.group, frame.encoded)
	}
	a.withheldFrames = nil
	a.page.socket.Flush()
}

func (a *audioOutput) startBurst(start EventFields) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.activeGroups[start.Group] = &activeBurst{start, !a.isStandby}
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
