package browser

import (
	"cmp"
	"slices"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

const (
	// From overdueDelay, or overdueMargin after a larger batch is due, until maxBurstSilence after the latest frame of a burst, the page gets a write per
	// keepaliveInterval. It can thus tell a late talker from a late gateway or link, and asks its standby for audio
	// only in the second case.
	overdueDelay      = 95 * time.Millisecond
	overdueMargin     = 15 * time.Millisecond
	maxBurstSilence   = 400 * time.Millisecond
	keepaliveInterval = 40 * time.Millisecond
	// A batch of more frames than this and than its talker announces has a backlog, and the next one follows as usual.
	usualBatchFrameCount = 4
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
	if p.socket.UsesDatagrams() || p.isProbing.Swap(true) {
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

// audioOutput is the client.FrameSink of a page. It belongs to the loop's goroutine.
type audioOutput struct {
	page      *page
	isStandby bool
	// hasQueuedData says that something has been queued since flushedAt.
	hasQueuedData bool
	flushedAt     client.Time
	// deadline is the earliest time until which one of those frames must reach the page, or zero.
	deadline client.Time
	// encoded is the loop's buffer for one frame.
	encoded        *[]byte
	keepaliveTimer *client.Timer
	bursts         []activeBurst
}

// activeBurst is a burst in progress.
type activeBurst struct {
	group string
	start *EventFields
	// isReported says that the page has been sent start since it last selected ModeStandby.
	isReported bool
	// writtenAt is the time of start or of the latest frame.
	writtenAt client.Time
	// nextAt is when the next batch is expected, or zero before the first.
	nextAt client.Time
}

// ExpectBurst implements client.FrameSink.
func (a *audioOutput) ExpectBurst(group string) { a.page.gateway.floors.signalChange(group, false) }

// ConfirmFrames implements client.FrameSink.
func (a *audioOutput) ConfirmFrames(group string, token uint64, endSequence uint32) {
	a.page.sendEvent(EventFields{Type: EventFramesConfirmed, Group: group, Token: token, FrameCount: int(endSequence)})
}

// WriteFrames implements client.FrameSink.
func (a *audioOutput) WriteFrames(now client.Time, group string, batch *wire.FrameBatch) {
	if burst := a.findBurst(group); burst != nil {
		if !burst.isReported {
			a.queueMessage(eventMessage{"event", burst.start})
			a.page.gateway.floors.signalChange(group, true)
		}
		burst.isReported, burst.writtenAt = true, now
		frameCount := min(len(batch.Frames), max(int(batch.FramesPerDatagram), usualBatchFrameCount))
		burst.nextAt = now.Add(time.Duration(frameCount) * client.FrameDuration)
	}
	// The page plays a frame only if it can end before expiry. Its conversion errs early by the delay of its uplink.
	linkDelay := a.page.getLinkDelay()
	maxAge := subscription.PlayoutDeadline + client.FrameDuration + linkDelay - estimateMargin
	for index, frame := range batch.Frames {
		expiry := client.Time(min(frame.Expiry, frame.Capture.Add(maxAge)))
		if expiry.Sub(now) < client.FrameDuration {
			continue
		}
		if deadline := expiry.Add(-client.FrameDuration - linkDelay); a.deadline == 0 || deadline < a.deadline {
			a.deadline = deadline
		}
		sent := Frame{group, batch.Token, batch.FirstSequence + uint32(index), convertToMillis(expiry), frame.Payload}
		*a.encoded, a.hasQueuedData = sent.Append((*a.encoded)[:0]), true
		a.page.socket.Queue(websocket.MessageBinary, *a.encoded)
	}
}

func (a *audioOutput) findBurst(group string) *activeBurst {
	for index := range a.bursts {
		if a.bursts[index].group == group {
			return &a.bursts[index]
		}
	}
	return nil
}

func (a *audioOutput) queueMessage(message any) {
	a.hasQueuedData = true
	a.page.queueMessage(message)
}

// WriteEvent implements client.FrameSink.
func (a *audioOutput) WriteEvent(now client.Time, event client.Event) {
	isStart, fields := event.Type == client.EventBurstStarted, describeEvent(event, now)
	fields.RequestsConfirmation = event.Type == client.EventBurstEnded && event.FrameCount > 0
	switch previous := a.findBurst(event.Group); {
	case isStart && a.isStandby:
		a.queueMessage(gatewayMessage{"type": "announcement", "group": event.Group})
	case isStart, event.Type == client.EventBurstEnded && previous != nil && previous.isReported:
		a.queueMessage(eventMessage{"event", &fields})
		a.page.gateway.floors.signalChange(event.Group, isStart)
		if fields.RequestsConfirmation && !a.page.gateway.load.isCongested.Load() {
			a.page.socket.RequestCopies() // The next talker waits for the slowest listener.
		}
	}
	a.bursts = slices.DeleteFunc(a.bursts, func(burst activeBurst) bool { return burst.group == event.Group })
	if isStart {
		a.bursts = append(a.bursts, activeBurst{event.Group, &fields, !a.isStandby, now, 0})
	}
}

// Flush implements client.FrameSink.
func (a *audioOutput) Flush(now client.Time) {
	needsKeepalives := len(a.bursts) > 0 && !a.isStandby
	if needsKeepalives && !a.hasQueuedData && now >= a.computeKeepaliveTime(now) {
		load := &a.page.gateway.load
		if load.keepaliveCount.Add(1); !load.isCongested.Load() {
			a.page.socket.Queue(websocket.MessageText, keepaliveMessage)
		}
		a.hasQueuedData = true
	}
	if a.hasQueuedData {
		if a.page.gateway.load.isCongested.Load() {
			a.deadline = 0 // The copies of late frames would add to the load that delays them.
		}
		a.page.socket.FlushAudio(clock.Time(a.findNextBatchTime(now)), clock.Time(a.deadline))
		a.hasQueuedData, a.flushedAt, a.deadline = false, now, 0
	}
	if needsKeepalives {
		a.keepaliveTimer.ResetAt(a.computeKeepaliveTime(now))
	} else {
		a.keepaliveTimer.Stop()
	}
}

// findNextBatchTime returns zero unless a batch is expected after now.
func (a *audioOutput) findNextBatchTime(now client.Time) (nextAt client.Time) {
	for _, burst := range a.bursts {
		if burst.isReported && burst.nextAt > now && (nextAt == 0 || burst.nextAt < nextAt) {
			nextAt = burst.nextAt
		}
	}
	return nextAt
}

// computeKeepaliveTime returns when the page needs a keepalive if no frame arrives.
func (a *audioOutput) computeKeepaliveTime(now client.Time) client.Time {
	var overdueAt client.Time
	for _, burst := range a.bursts {
		if dueAt := max(burst.writtenAt.Add(overdueDelay), burst.nextAt.Add(overdueMargin)); now.Sub(burst.writtenAt) < maxBurstSilence {
			overdueAt = min(cmp.Or(overdueAt, dueAt), dueAt)
		}
	}
	return max(cmp.Or(overdueAt, a.flushedAt.Add(overdueDelay)), a.flushedAt.Add(keepaliveInterval))
}

// setStandby says whether the page has selected ModeStandby. The forwarder stops and starts the frames.
func (a *audioOutput) setStandby(isStandby bool) {
	if a.isStandby && !isStandby {
		a.page.socket.RequestCopies() // The backlog has no time for a repair.
	}
	if a.isStandby = isStandby; isStandby {
		for index := range a.bursts {
			a.bursts[index].isReported = false
		}
	}
}

// confirmEnd passes on that the page plays no further frame of group up to token.
func (s *session) confirmEnd(group string, token uint64) {
	s.handset.Post(func(inline *client.InlineHandset) { inline.ConfirmEnd(group, token) })
}
