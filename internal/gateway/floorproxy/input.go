package floorproxy

import (
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

const (
	// MediaTimeout ends a hold without input. It is timer T1 of MCPTT.
	MediaTimeout = 4 * time.Second
	// releaseDelay is how long audio that was sent before a release, but arrives after it, is accepted.
	releaseDelay = 60 * time.Millisecond
	// BacklogReadTime is how long the audio that a stall has left in a socket is read before its burst ends.
	BacklogReadTime = 200 * time.Millisecond
	// queueReportDelay precedes OnSpeechQueued. A prompt grant arrives within it.
	queueReportDelay = 80 * time.Millisecond
)

// input directs the endpoint's audio to a burst. With the zero value, the audio is not meant for the group.
type input struct {
	burst *queuedBurst
	// deadline ends MediaTimeout while burst is requested, and the input afterwards.
	deadline time.Duration
	// frameLimit bounds the frames of burst. It is zero from an overflow until the grant, to leave one gap.
	frameLimit int
	// discardedCount counts the frames that were not queued, the latest for discardReason.
	discardedCount int
	discardReason  client.Reason
	// unreportedTime is how long burst has had frames without a hold of which OnSpeechQueued does not know.
	unreportedTime time.Duration
	reportedCount  int
}

// IsCapturing reports whether HandleFrame takes frames. Otherwise the owner need not decode the endpoint's audio.
func (p *Proxy) IsCapturing() bool { return p.input.burst != nil }

// HandleFrame takes 20 ms of Opus, and retains it. Frames may arrive in batches, and must be in order.
func (p *Proxy) HandleFrame(frame []byte) {
	switch target := p.input.burst; {
	case target == nil:
	case len(frame) == 0 || len(frame) > wire.MaxFramePayloadSize:
		p.HandleInvalidAudio(1)
	case len(target.Frames) >= p.input.frameLimit:
		p.input.frameLimit = 0
		p.discardInput(1, client.ReasonOverloaded)
	default:
		target.Frames = append(target.Frames, frame)
		p.HandleKeepalive()
	}
}

// HandleKeepalive restarts MediaTimeout for input that is not speech, such as comfort noise.
func (p *Proxy) HandleKeepalive() {
	if p.request != nil && p.request == p.input.burst {
		p.input.deadline = p.now + MediaTimeout
	}
}

// HandlePause says that the endpoint suppressed frameCount frames of silence before its next frame. Without it, only
// a pause of more than maxJitterTicks is restored.
func (p *Proxy) HandlePause(frameCount int) {
	if p.isHolding(p.input.burst) && len(p.input.burst.Frames) == 0 {
		p.press.pacer.suppressedCount = frameCount
	}
}

// HandleInvalidAudio reports speech that the owner cannot decode. It does not restart MediaTimeout.
func (p *Proxy) HandleInvalidAudio(frameCount int) {
	if p.input.burst != nil {
		p.discardInput(frameCount, ReasonInvalidAudio)
	}
}

// discardInput tells the endpoint at the first frame, and OnSpeechDiscarded at the end of the input.
func (p *Proxy) discardInput(frameCount int, reason client.Reason) {
	if p.input.discardedCount == 0 {
		p.input.burst.needsWarning = false
		p.reportFinalFailure()
	}
	p.input.discardedCount, p.input.discardReason = p.input.discardedCount+frameCount, reason
}

// setInput directs the following frames to target, which may be nil.
func (p *Proxy) setInput(target *queuedBurst) {
	if p.input.burst != nil && p.FlushInput != nil {
		p.FlushInput()
	}
	if p.input.reportedCount > 0 {
		p.OnSpeechQueued()
	}
	if p.input.discardedCount > 0 {
		p.OnSpeechDiscarded(p.input.discardedCount, p.input.discardReason)
	}
	p.input = input{burst: target, frameLimit: maxBufferedFrames}
}

// reportQueuedSpeech runs in each tick.
func (p *Proxy) reportQueuedSpeech() {
	in := &p.input
	if in.burst == nil || p.isHolding(in.burst) || len(in.burst.Frames) == in.reportedCount || p.OnSpeechQueued == nil {
		return
	}
	if in.unreportedTime += client.FrameDuration; in.unreportedTime >= queueReportDelay {
		in.unreportedTime, in.reportedCount = 0, len(in.burst.Frames)
		p.OnSpeechQueued()
	}
}

func (p *Proxy) expireInput() {
	switch target := p.input.burst; {
	case target == nil:
	case target != p.request:
		if p.now >= p.input.deadline {
			p.setInput(nil)
		}
	case !p.isHolding(target):
	case p.input.frameLimit == 0:
		p.revokeRequest(client.ReasonOverloaded)
	case p.now >= p.input.deadline:
		p.revokeRequest(ReasonMediaTimeout)
	}
}

func (p *Proxy) revokeRequest(reason client.Reason) {
	p.endpoint.Notifier.NotifyRevoked(reason)
	p.closeRequest(0)
}
