package floorproxy

import (
	"math"
	"time"

	"ringtalk/client"
)

const (
	toneSegmentDuration = 3 * client.FrameDuration
	toneAmplitude       = 6000
)

// Tone is a sequence of 60 ms segments, each given by its frequency in Hz. Zero is silence.
type Tone []float64

// The tones of docs/sip.md. Every segment has a whole number of periods.
var (
	ToneGranted = Tone{900, 1200}
	ToneQueued  = Tone{600, 0, 600}
	ToneRefused = Tone{400, 400, 400, 400, 400}
	ToneRevoked = Tone{1200, 900, 600}

	ToneNotLive   = Tone{1400, 0, 1400, 0, 1400}
	ToneNotStored = Tone{500, 500, 300, 300, 0, 500, 500, 300, 300}
	ToneStored    = Tone{300, 300, 500, 500}

	ToneAlarmWithdrawn = Tone{1400, 1400, 0, 700, 700}
	AlarmTones         = map[client.AlarmState]Tone{
		client.AlarmNotSent:      {400, 0, 400, 0, 400, 0, 400},
		client.AlarmStored:       {700, 700, 700},
		client.AlarmShown:        {700, 700, 0, 1000, 1000},
		client.AlarmAcknowledged: {700, 700, 0, 1000, 1000, 0, 1400, 1400, 1400, 1400},
	}
)

// Duration returns how long t plays.
func (t Tone) Duration() time.Duration { return time.Duration(len(t)) * toneSegmentDuration }

// SynthesizeSamples returns t as mono audio with sampleRate in Hz.
func (t Tone) SynthesizeSamples(sampleRate int) (samples []int16) {
	for _, frequency := range t {
		for index := range time.Duration(sampleRate) * toneSegmentDuration / time.Second {
			phase := 2 * math.Pi * frequency * float64(index) / float64(sampleRate)
			samples = append(samples, int16(toneAmplitude*math.Sin(phase)))
		}
	}
	return samples
}

// toneNotifier is the Notifier of an endpoint that has only audio.
type toneNotifier func(Tone)

func (playTone toneNotifier) NotifyQueued(int, client.Priority) { playTone(ToneQueued) }

func (playTone toneNotifier) NotifyGranted(client.Priority, time.Duration) { playTone(ToneGranted) }

func (playTone toneNotifier) NotifyRefused(client.Reason) { playTone(ToneRefused) }

func (playTone toneNotifier) NotifyRevoked(client.Reason) { playTone(ToneRevoked) }

// NotifyFloor plays no tone, because the endpoint hears the talker.
func (toneNotifier) NotifyFloor(client.Event) {}
