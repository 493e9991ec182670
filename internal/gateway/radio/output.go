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
	// playbackCapacity also has room for the queued speech that the end of a burst passes on ahead of time.
	playbackCapacity = 2*playbackBufferFrames + 2*maxQueuedSamples/frameSampleCount
	// deviceLatency bounds how long written audio may wait in a playback device that then fails.
	deviceLatency = time.Second
)

var toneReplay = floorproxy.Tone{1000, 0, 1000, 0, 0}

// outputMark names what is complete once the audio up to it has been written.
type outputMark struct {
	// burst has one further frame played. With replayedFrameCount, its replay of that many frames ends instead.
	burst              proxyset.BurstID
	isReplay           bool
	replayedFrameCount int
	// announcedGroup, unless it is empty, is the group of a move whose tone ends.
	announcedGroup string
	// endPosition is comparable with output.position.
	endPosition int
	writtenAt   time.Time
}

// playbackFrame is 20 ms for the playback device.
type playbackFrame struct {
	samples []int16
	marks   []outputMark
}

type queuedTone struct {
	tone           floorproxy.Tone
	announcedGroup string
}

// output turns speech and tones into transmissions: silence, the audio, and silence again.
type output struct {
	speech []int16
	// position counts the samples before speech. marks are those within speech, and writtenMarks those that the device has
	// taken within deviceLatency.
	position            int
	marks, writtenMarks []outputMark
	// tones follow toneSamples, which announce toneGroup unless that is empty. They are mixed with speech, so that they
	// replace no word.
	tones       []queuedTone
	toneSamples []int16
	toneGroup   string
	// announcedGroup is the group of the move whose tone is queued or being written, or empty.
	announcedGroup string
	// hasFailed is set from a failure of the playback device until it works again.
	hasFailed bool
	// endedAt is when the latest transmission ended.
	endedAt time.Time
	// remainingLead and remainingHang count frames. The latter is zero between transmissions.
	remainingLead, remainingHang int
	// dueAt is the time of the next frame.
	dueAt time.Time
	// liveGroups have had frames queued since the end of their last burst.
	liveGroups []string
}

func (o *output) isActive() bool { return o.remainingHang > 0 }

func (o *output) hasAudio() bool {
	return len(o.speech)+len(o.marks)+len(o.toneSamples)+len(o.tones) > 0
}

// queueTone keeps only the latest occurrence of tone.
func (o *output) queueTone(tone floorproxy.Tone) {
	o.tones = append(slices.DeleteFunc(o.tones, func(queued queuedTone) bool {
		return slices.Equal(queued.tone, tone) && queued.announcedGroup == ""
	}), queuedTone{tone: tone})
}

// queueAnnouncement puts the tone for a move to group ahead of the others.
func (o *output) queueAnnouncement(tone floorproxy.Tone, group string) {
	o.tones, o.announcedGroup = slices.Insert(o.tones, 0, queuedTone{tone, group}), group
}

// cancelAnnouncements stops the tone for a move, unless that is to keptGroup.
func (o *output) cancelAnnouncements(keptGroup string) {
	if o.announcedGroup == keptGroup {
		return
	}
	o.tones = slices.DeleteFunc(o.tones, func(queued queuedTone) bool { return queued.announcedGroup != "" })
	if o.announcedGroup = ""; o.toneGroup != "" {
		o.toneSamples, o.toneGroup = nil, ""
	}
}

// addMark puts mark after the queued speech.
func (o *output) addMark(mark outputMark) {
	mark.endPosition = o.position + len(o.speech)
	o.marks = append(o.marks, mark)
}

func (o *output) hasBurst(burst proxyset.BurstID) bool {
	return slices.ContainsFunc(o.marks, func(mark outputMark) bool { return mark.burst == burst })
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

// generateFrame returns no samples between transmissions, each of which starts with leadFrames of silence.
func (o *output) generateFrame(leadFrames int) (frame playbackFrame) {
	if o.hasAudio() {
		if !o.isActive() {
			o.remainingLead = leadFrames
		}
		o.remainingHang = hangFrames + 1
	} else if o.remainingHang = max(o.remainingHang-1, 0); !o.isActive() {
		return frame
	}
	frame.samples = make([]int16, frameSampleCount)
	if o.remainingLead > 0 {
		o.remainingLead--
		return frame
	}
	if len(o.toneSamples) == 0 && len(o.tones) > 0 {
		o.toneSamples, o.toneGroup, o.tones = o.tones[0].tone.SynthesizeSamples(sampleRate), o.tones[0].announcedGroup, o.tones[1:]
	}
	speechCount := copy(frame.samples, o.speech)
	o.speech, o.position = o.speech[speechCount:], o.position+speechCount
	for len(o.marks) > 0 && (o.marks[0].endPosition <= o.position || len(o.speech) == 0) {
		frame.marks, o.marks = append(frame.marks, o.marks[0]), o.marks[1:]
	}
	mixedCount := min(len(o.toneSamples), frameSampleCount)
	for index, sample := range o.toneSamples[:mixedCount] {
		frame.samples[index] = int16(min(max(int(frame.samples[index])+int(sample), math.MinInt16), math.MaxInt16))
	}
	if o.toneSamples = o.toneSamples[mixedCount:]; len(o.toneSamples) == 0 && o.toneGroup != "" {
		frame.marks, o.toneGroup = append(frame.marks, outputMark{announcedGroup: o.toneGroup}), ""
	}
	return frame
}

// isOutputBlocked reports whether audio could not be heard at present.
func (r *radio) isOutputBlocked() bool {
	return r.talk.proxy != nil && r.config.isHalfDuplex() || r.output.hasFailed || r.isPlaybackStalled() ||
		r.config.Transmitter != nil && !r.isTransmitterReady.Load()
}

// isPlaybackStalled does not count the frames that have been passed on ahead of time.
func (r *radio) isPlaybackStalled() bool {
	earlyCount := max(int(time.Until(r.output.dueAt)/client.FrameDuration), 0)
	return len(r.playbackFrames) >= min(playbackBufferFrames+earlyCount, cap(r.playbackFrames))
}

// handleWrittenMarks counts the audio up to marks as heard.
func (r *radio) handleWrittenMarks(marks []outputMark) {
	o := &r.output
	o.writtenMarks = slices.DeleteFunc(o.writtenMarks, func(mark outputMark) bool { return r.now.Sub(mark.writtenAt) > deviceLatency })
	for _, mark := range marks {
		switch {
		case mark.announcedGroup != "":
			r.finishAnnouncement(mark.announcedGroup)
		case mark.replayedFrameCount > 0:
			r.handset.ReportReplayedFrames(mark.burst.Group, mark.burst.Token, mark.replayedFrameCount)
		default:
			r.handset.NoteOutput(mark.burst.Group, mark.burst.Token, mark.isReplay)
		}
		mark.writtenAt = r.now
		o.writtenMarks = append(o.writtenMarks, mark)
	}
}

// reportUnheard makes the bursts of marks play again.
func (r *radio) reportUnheard(marks []outputMark) {
	for _, mark := range marks {
		if mark.isReplay {
			r.interruptReplay()
			r.replay.requested = appendOnce(r.replay.requested, mark.burst)
		} else if mark.announcedGroup == "" {
			r.handset.ReportUnheard(mark.burst.Group, mark.burst.Token, client.ReasonSoundOff)
		}
	}
}

// discardSpeech follows a block of the output. The tones that announce no move wait for its end.
func (r *radio) discardSpeech() {
	o := &r.output
	r.reportUnheard(o.marks)
	o.speech, o.marks = nil, nil
	o.cancelAnnouncements("")
}

// setPlaybackFailure also takes back the audio that the failed device has taken, but may not have played.
func (r *radio) setPlaybackFailure(hasFailed bool) {
	o := &r.output
	if o.hasFailed == hasFailed {
		return
	}
	if o.hasFailed = hasFailed; !hasFailed {
		r.handset.SetUserState(client.UserListening)
		return
	}
	r.handset.SetUserState(client.UserSoundOff)
	r.handleWrittenMarks(nil)
	r.reportUnheard(o.writtenMarks)
	for o.writtenMarks = nil; ; {
		select {
		case frame := <-r.playbackFrames:
			r.reportUnheard(frame.marks)
		default:
			return
		}
	}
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
			r.discardSpeech()
		} else if frame := o.generateFrame(leadFrames); frame.samples != nil {
			r.playbackFrames <- frame
		}
	}
	if r.isKeyed.Swap(o.isActive()) == o.isActive() {
		return
	}
	if !o.isActive() {
		o.endedAt = now
	}
	if len(r.keyingChanged) == 0 {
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
		r.output.addMark(outputMark{burst: r.replay.Latest})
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
			r.discardSpeech()
			return
		}
		o.dueAt = o.dueAt.Add(client.FrameDuration)
		r.playbackFrames <- o.generateFrame(jitterFrames)
	}
}
