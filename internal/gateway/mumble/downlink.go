package mumble

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pion/opus"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// sequencePerFrame converts frames to Mumble's units of 10 ms.
	sequencePerFrame = 2
	// framesPerWrite adds up to 40 ms of delay, and saves two thirds of the writes. See journal/mumble-gateway.md.
	framesPerWrite = 3
	// maxLead is how much speech a client may have ahead of its playback. Buffered speech arrives at 1.5 times its rate,
	// and a client would mix its rest with the next burst, or drop it.
	maxLead = 200 * time.Millisecond
	// maxQueuedFrames wait for that. It holds the longest buffered speech of one burst.
	maxQueuedFrames = int(floorproxy.MaxBufferingTime / client.FrameDuration)
)

// encodedTones caches the frames of each tone, by its text form.
var encodedTones sync.Map

// voiceStream is one transmission to the client. The zero value means none.
type voiceStream struct {
	speaker   *speaker
	nextFrame uint32
	// batch has batchFrameCount frames. No other message may flush it: a client that started to play part of the first
	// batch would drop the next ones as late.
	batch           []byte
	batchFrameCount int
}

// speechSource identifies the audio of the speech stream.
type speechSource struct {
	proxyset.BurstID
	isReplay bool
}

// speechFrame is a frame of the speech stream, or the end of its source if payload is nil.
type speechFrame struct {
	source  speechSource
	talker  string
	index   uint32
	payload []byte
}

// downlink has two streams, which the client mixes, so that a tone replaces no word.
type downlink struct {
	speech, tone voiceStream
	source       speechSource
	queue        []speechFrame
	// playedUntil is when the client will have played the speech that it has been sent.
	playedUntil time.Time
	// bursts has the EventBurstStarted of each group's burst in progress.
	bursts     map[string]client.Event
	toneFrames [][]byte
}

func (v *voiceStream) appendFrame(frame []byte, isLast bool) {
	v.batch = protocol.AppendVoice(v.batch,
		protocol.Voice{User: v.speaker.user, Sequence: v.nextFrame * sequencePerFrame, Opus: frame, IsLast: isLast})
}

// startStream sends a frame of silence before the frame with firstIndex. A client fades in its first packet, and
// starts to play without a margin for jitter.
func (s *session) startStream(stream *voiceStream, name, group string, firstIndex uint32) {
	*stream = voiceStream{speaker: s.view.prepareSpeaker(name, group), nextFrame: firstIndex}
	stream.speaker.isActive = true
	stream.appendFrame(floorproxy.SilenceFrame, false)
}

func (s *session) sendFrame(stream *voiceStream, frameIndex uint32, frame []byte) {
	stream.nextFrame = frameIndex + 1
	stream.appendFrame(frame, false)
	if stream.batchFrameCount++; stream.batchFrameCount >= framesPerWrite {
		s.sendBatch(stream)
	}
}

func (s *session) sendBatch(stream *voiceStream) {
	s.connection.sendEncoded(stream.batch)
	if stream == &s.downlink.speech && stream.batchFrameCount > 0 {
		sent := sentAudio{s.downlink.source, stream.batchFrameCount, s.connection.getSentOffset(), time.Now()}
		s.delivery.audio = append(s.delivery.audio, sent)
	}
	stream.batch, stream.batchFrameCount = stream.batch[:0], 0
}

func (s *session) flushSpeech() {
	if s.downlink.speech.batchFrameCount > 0 {
		s.sendBatch(&s.downlink.speech)
	}
}

// endStream appends a frame of silence, because a client fades out the last packet.
func (s *session) endStream(stream *voiceStream) {
	if ended := stream.speaker; ended != nil {
		stream.nextFrame++
		stream.appendFrame(floorproxy.SilenceFrame, true)
		s.sendBatch(stream)
		ended.isActive, ended.endedAt, *stream = false, time.Now(), voiceStream{}
	}
}

// queueSpeech sends frame at once, unless the client is still playing earlier speech. It copies the payload otherwise.
func (s *session) queueSpeech(now time.Time, frame speechFrame) {
	if d := &s.downlink; len(d.queue) > 0 || !s.sendSpeech(now, frame) {
		frame.payload = slices.Clone(frame.payload)
		d.queue = append(d.queue, frame)
	}
}

func (s *session) sendDueSpeech(now time.Time) {
	for d := &s.downlink; len(d.queue) > 0 && s.sendSpeech(now, d.queue[0]); {
		d.queue = d.queue[1:]
	}
}

func (s *session) sendSpeech(now time.Time, frame speechFrame) (isSent bool) {
	d := &s.downlink
	isStart := d.speech.speaker == nil || d.source != frame.source || frame.index < d.speech.nextFrame
	switch lead := max(d.playedUntil.Sub(now), 0); {
	case frame.payload == nil:
		if d.source == frame.source {
			s.endStream(&d.speech)
		}
		return true
	case lead >= maxLead || isStart && lead > client.FrameDuration:
		return false
	default:
		d.playedUntil = now.Add(lead + client.FrameDuration)
	}
	if isStart {
		s.endStream(&d.speech)
		d.source = frame.source
		s.startStream(&d.speech, frame.talker, frame.source.Group, frame.index)
	}
	s.sendFrame(&d.speech, frame.index, frame.payload)
	return true
}

// discardSpeech reports the bursts of the queued frames as missed.
func (s *session) discardSpeech() {
	discarded := s.downlink.queue
	s.downlink.queue = nil
	for _, frame := range discarded {
		if frame.payload != nil {
			s.loseOutputFrames(frame.source, 1)
		} else if frame.source == s.downlink.source {
			s.endStream(&s.downlink.speech)
		}
	}
}

// endBurst takes an EventBurstEnded or an EventReplayEnded.
func (s *session) endBurst(event client.Event) {
	ended := speechSource{proxyset.BurstID{Group: event.Group, Token: event.Token}, event.Type == client.EventReplayEnded}
	s.queueSpeech(time.Now(), speechFrame{source: ended})
	if ended.isReplay && ended.BurstID == s.replay.burst {
		s.replay.hasEnded = true
		s.reportReplay()
	} else if !ended.isReplay && s.downlink.bursts[event.Group].Token == event.Token {
		delete(s.downlink.bursts, event.Group)
	}
}

// getTalkerName takes an EventBurstStarted or the zero event. A client rejects a user without a name.
func getTalkerName(started client.Event, group string) string { return cmp.Or(started.Talker, group) }

// handleLiveFrame lets an emergency overtake the queued speech of other bursts.
func (a *account) handleLiveFrame(frame client.Frame) {
	s, now, burst := a.session, time.Now(), proxyset.BurstID{Group: frame.Group, Token: frame.Token}
	if s == nil {
		a.handset.ReportUnheard(frame.Group, frame.Token, client.ReasonSuspended)
		return
	}
	started := s.downlink.bursts[frame.Group]
	if started.Priority == client.PriorityEmergency && a.history.Latest != burst {
		s.discardSpeech()
	}
	switch {
	case s.isDeafened:
		a.handset.ReportUnheard(frame.Group, frame.Token, client.ReasonSoundOff)
	case s.isOutputFull():
		a.handset.ReportUnheard(frame.Group, frame.Token, client.ReasonFramesLost)
	case len(frame.Payload) > 0:
		a.history.addLiveBurst(burst)
		s.addOutputFrame(speechSource{BurstID: burst}, started.IsOrder && started.Token == frame.Token)
		s.queueSpeech(now, speechFrame{speechSource{BurstID: burst}, getTalkerName(started, frame.Group), frame.Sequence, frame.Payload})
	}
}

func (s *session) isOutputFull() bool {
	return len(s.downlink.queue) >= maxQueuedFrames || s.delivery.isCongested
}

func (a *account) handleReplayFrame(frame client.ReplayFrame) {
	s, source := a.session, speechSource{proxyset.BurstID{Group: frame.Group, Token: frame.Token}, true}
	switch {
	case s == nil || source.BurstID != s.replay.burst || len(frame.Payload) == 0:
	case s.isDeafened || s.isOutputFull():
		s.abortReplay(source.BurstID)
	default:
		s.addOutputFrame(source, s.replay.isOrder)
		s.queueSpeech(time.Now(), speechFrame{source, "Recording of " + s.replay.talker, frame.Sequence, frame.Payload})
	}
}

// playTone replaces the tone that is playing.
func (s *session) playTone(tone floorproxy.Tone) {
	if s.downlink.toneFrames = encodeTone(tone); s.downlink.tone.speaker == nil {
		s.startStream(&s.downlink.tone, gatewayName, "", 0)
	}
}

func (s *session) sendToneFrame() {
	d := &s.downlink
	if len(d.toneFrames) == 0 {
		return
	}
	s.sendFrame(&d.tone, d.tone.nextFrame, d.toneFrames[0])
	if d.toneFrames = d.toneFrames[1:]; len(d.toneFrames) == 0 {
		s.endStream(&d.tone)
	}
}

func encodeTone(tone floorproxy.Tone) (frames [][]byte) {
	key := fmt.Sprint(tone)
	if cached, exists := encodedTones.Load(key); exists {
		return cached.([][]byte)
	}
	codec := audio.NewCodec(opus.BandwidthNarrowband)
	for samples := range slices.Chunk(tone.SynthesizeSamples(opus.BandwidthNarrowband.SampleRate()), codec.CountFrameSamples()) {
		frames = append(frames, codec.EncodeFrame(samples))
	}
	encodedTones.Store(key, frames)
	return frames
}
