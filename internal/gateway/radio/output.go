package radio

import (
	"math"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// jitterFrames of silence precede the audio, because frames and ticks have independent phases.
	jitterFrames = 2
	// hangFrames of silence follow the audio. They drain the sound card before the transmitter is unkeyed.
	hangFrames = 20
	// playbackBufferFrames wait for the playback device before it counts as failed.
	playbackBufferFrames = 25
	// maxQueuedSamples bounds the delay of live audio. It exceeds the longest Config.LeadTime.
	maxQueuedSamples = 2 * sampleRate
)

var toneReplay = floorproxy.Tone{1000, 0, 1000, 0, 0}

// output turns speech and tones into transmissions: silence, the audio, and silence again.
type output struct {
	speech []int16
	// tones follow toneSamples. They are mixed with speech, so that they replace no word.
	tones       []floorproxy.Tone
	toneSamples []int16
	// remainingLead and remainingHang count frames. The latter is zero between transmissions.
	remainingLead, remainingHang int
	// dueAt is the time of the next frame.
	dueAt time.Time
	// liveGroups have had frames queued since the end of their last burst.
	liveGroups []string
}

func (o *output) isActive() bool { return o.remainingHang > 0 }

func (o *output) hasAudio() bool { return len(o.speech)+len(o.toneSamples)+len(o.tones) > 0 }

// queueTone keeps only the latest occurrence of tone.
func (o *output) queueTone(tone floorproxy.Tone) {
	o.tones = append(slices.DeleteFunc(o.tones, func(queued floorproxy.Tone) bool {
		return slices.Equal(queued, tone)
	}), tone)
}

// queueLiveFrame follows the handset's playout delay, whose changes make frames arrive faster or slower than they play.
// The speech would otherwise stay late after a repair, and have gaps while the delay grows.
func (o *output) queueLiveFrame(samples []int16, leadFrames int) {
	backlog := len(o.speech) + o.remainingLead*frameSampleCount
	switch o.speech = append(o.speech, samples...); {
	case !o.isActive():
	case backlog > (leadFrames+1)*frameSampleCount:
		o.speech = audio.CompressEnd(o.speech, sampleRate)
	case backlog < frameSampleCount:
		o.speech = audio.StretchEnd(o.speech, sampleRate)
	}
}

// generateFrame returns nil between transmissions, each of which starts with leadFrames of silence.
func (o *output) generateFrame(leadFrames int) []int16 {
	if o.hasAudio() {
		if !o.isActive() {
			o.remainingLead = leadFrames
		}
		o.remainingHang = hangFrames + 1
	} else if o.remainingHang = max(o.remainingHang-1, 0); !o.isActive() {
		return nil
	}
	frame := make([]int16, frameSampleCount)
	if o.remainingLead > 0 {
		o.remainingLead--
		return frame
	}
	if len(o.toneSamples) == 0 && len(o.tones) > 0 {
		o.toneSamples, o.tones = o.tones[0].SynthesizeSamples(sampleRate), o.tones[1:]
	}
	o.speech = o.speech[copy(frame, o.speech):]
	mixedCount := min(len(o.toneSamples), frameSampleCount)
	for index, sample := range o.toneSamples[:mixedCount] {
		frame[index] = int16(min(max(int(frame[index])+int(sample), math.MinInt16), math.MaxInt16))
	}
	o.toneSamples = o.toneSamples[mixedCount:]
	return frame
}

// isOutputBlocked reports whether audio could not be heard at present.
func (r *radio) isOutputBlocked() bool {
	return r.talk.proxy != nil && r.config.isHalfDuplex() || len(r.playbackFrames) == cap(r.playbackFrames) ||
		r.config.Transmitter != nil && !r.isTransmitterReady.Load()
}

func (r *radio) countLeadFrames() int {
	if r.config.Transmitter == nil {
		return jitterFrames
	}
	return jitterFrames + int(r.config.LeadTime/client.FrameDuration)
}

// playDueFrames also plays the frames of missed ticks, up to half of the playback buffer.
func (r *radio) playDueFrames() {
	o, now, leadFrames := &r.output, time.Now(), r.countLeadFrames()
	if !o.isActive() || now.Sub(o.dueAt) > playbackBufferFrames/2*client.FrameDuration {
		o.dueAt = now.Add(-client.FrameDuration / 2)
	}
	for ; o.dueAt.Before(now); o.dueAt = o.dueAt.Add(client.FrameDuration) {
		if r.isOutputBlocked() {
			o.remainingHang = 0
		} else if frame := o.generateFrame(leadFrames); frame != nil {
			r.playbackFrames <- frame
		}
	}
	if r.isKeyed.Swap(o.isActive()) != o.isActive() && len(r.keyingChanged) == 0 {
		r.keyingChanged <- struct{}{}
	}
}

func (r *radio) handleLiveFrame(frame client.Frame) {
	r.replay.Latest = proxyset.BurstID{Group: frame.Group, Token: frame.Token}
	switch samples := r.codec.DecodePacket(frame.Payload); {
	case r.isOutputBlocked() || len(r.output.speech) >= maxQueuedSamples:
		r.handset.ReportUnheard(frame.Group, frame.Token, client.ReasonSoundOff)
	case len(samples) == 0:
		r.handset.ReportUnheard(frame.Group, frame.Token, client.ReasonFramesLost)
	default:
		r.output.queueLiveFrame(samples, r.countLeadFrames())
		if !slices.Contains(r.output.liveGroups, frame.Group) {
			r.output.liveGroups = append(r.output.liveGroups, frame.Group)
		}
	}
}

// flushLiveSpeech hands the queued speech of group to the device ahead of time, or discards it if the output is blocked.
func (r *radio) flushLiveSpeech(group string) {
	o := &r.output
	index := slices.Index(o.liveGroups, group)
	if index < 0 {
		return
	}
	if o.liveGroups = slices.Delete(o.liveGroups, index, index+1); !o.isActive() {
		o.dueAt = time.Now()
	}
	// The speech of another group may follow, whose incomplete frame must not be padded with silence.
	for len(o.speech) >= frameSampleCount || len(o.speech) > 0 && r.replay.Latest.Group == group {
		if r.isOutputBlocked() {
			o.speech = nil
			return
		}
		r.playbackFrames <- o.generateFrame(jitterFrames)
		o.dueAt = o.dueAt.Add(client.FrameDuration)
	}
}
