package floorproxy

import "slices"

const (
	// maxJitterFrames is the number of queued frames above which two leave per tick instead of one.
	maxJitterFrames = 4
	// maxJitterTicks is how many ticks without audio are put down to the network. A longer pause is silence.
	maxJitterTicks = 7
	// A handset refuses more than 32 frames in 385 ms, so any rateWindowTicks have at most maxExtraFrames extra ones.
	rateWindowTicks = 20
	maxExtraFrames  = 10
)

// SilenceFrame is a 20 ms CELT frame with the silence flag set. It must not be modified.
var SilenceFrame = []byte{0xf8, 0xff, 0xfe}

// pacer schedules the frames of one hold, and restores the silence that the endpoint suppresses.
type pacer struct {
	tickCount int
	// hasExtraFrame is indexed by tickCount modulo rateWindowTicks.
	hasExtraFrame [rateWindowTicks]bool
	// pauseTicks counts the ticks since the latest frame for which no silence has been sent.
	pauseTicks int
	// suppressedCount is the argument of Proxy.HandlePause.
	suppressedCount         int
	hasAudio, isSuppressing bool
	// filledCount is the silence of the latest pause that the endpoint has not declared, until resumedTicks after it.
	filledCount, resumedTicks int
	// stallCount is the silence of pauses whose audio arrived afterwards. From then on only a declared pause is filled.
	stallCount int
}

// countDueFrames returns how many frames of silence, and then how many of queuedCount frames, leave in this tick.
func (p *pacer) countDueFrames(queuedCount int) (silenceCount, frameCount int) {
	extraFrameCount := 0
	for _, hasExtra := range p.hasExtraFrame {
		if hasExtra {
			extraFrameCount++
		}
	}
	frameCount = min(queuedCount, 1)
	if queuedCount > maxJitterFrames && extraFrameCount < maxExtraFrames {
		frameCount = 2
	}
	p.tickCount++
	p.hasExtraFrame[p.tickCount%rateWindowTicks] = frameCount == 2
	if frameCount > 0 {
		p.classifyPause(queuedCount)
		silenceCount, p.hasAudio, p.isSuppressing = min(p.suppressedCount, p.pauseTicks, maxJitterTicks), true, false
	} else if p.pauseTicks++; p.hasAudio && p.stallCount == 0 && (p.isSuppressing || p.pauseTicks > maxJitterTicks) {
		silenceCount, p.isSuppressing = p.pauseTicks, true
		p.filledCount, p.resumedTicks = p.filledCount+silenceCount, 0
	} else {
		return 0, 0
	}
	p.pauseTicks, p.suppressedCount = 0, 0
	return silenceCount, frameCount
}

// classifyPause runs in each tick with audio. A backlog just after a pause shows that the link had stalled.
func (p *pacer) classifyPause(queuedCount int) {
	if p.resumedTicks++; p.suppressedCount > 0 || p.resumedTicks > rateWindowTicks {
		p.filledCount = 0
	} else if queuedCount > maxJitterFrames {
		p.stallCount, p.filledCount = p.stallCount+p.filledCount, 0
	}
}

func (p *Proxy) sendDueFrames() {
	held := p.press.burst
	silenceCount, frameCount := p.press.pacer.countDueFrames(len(held.Frames))
	if p.press.pacer.stallCount > 0 {
		p.limitHoldFrames()
	}
	if silenceCount > 0 && p.input.burst == held {
		held.Frames = append(slices.Repeat([][]byte{SilenceFrame}, silenceCount), held.Frames...)
		frameCount += silenceCount
	}
	// The hold can end while frames are sent. An empty backlog distinguishes a pause from a stall.
	if len(held.Frames) > frameCount || len(held.Frames) == 0 {
		p.declareBacklog(p.listHoldFrames())
	}
	p.sendFrames(frameCount)
}

// sendFrames leaves a frame queued that the handset refuses, as it does after the hold and above its frame rate.
func (p *Proxy) sendFrames(maxCount int) {
	for range min(maxCount, len(p.listHoldFrames())) {
		held := p.press.burst
		if p.Handset.SendFrame(p.Group, held.Frames[0]) != nil {
			return
		}
		held.Frames = held.Frames[1:]
		if p.press.sentCount++; p.press.isNotLive {
			p.press.notLiveCount++
		}
	}
}

// listHoldFrames returns the queued frames that fit the hold.
func (p *Proxy) listHoldFrames() [][]byte {
	frames := p.press.burst.Frames
	return slices.Clip(frames[:min(len(frames), p.press.frameLimit-p.press.sentCount)])
}

// declareBacklog makes the handset record frames if the hold ends before they are sent.
func (p *Proxy) declareBacklog(frames [][]byte) {
	_ = p.Handset.SetBacklog(p.Group, uint32(p.press.sentCount), frames) // EventFloorEnded counts the recorded frames.
}
