package media

import (
	"time"

	"github.com/pion/opus"
	"github.com/pion/rtp"

	"ringtalk/internal/gateway/audio"
)

const (
	preRollSamples = int(audio.PreRollTime/FrameDuration) * narrowbandFrameSamples
	// maxPreRollPackets also bounds the packets without audio.
	maxPreRollPackets = 100
)

type monitoredPacket struct {
	packet      *rtp.Packet
	sampleCount int
}

// VoiceMonitor finds speech in a caller's RTP packets, and keeps those that precede its detection.
type VoiceMonitor struct {
	detector audio.VoiceDetector
	decoder  *transcoder
	// samples holds less than a frame of audio that the detector has not had.
	samples    []int16
	isSpeaking bool
	// idleTime has passed since the latest audio.
	idleTime time.Duration

	preRoll            []monitoredPacket
	preRollSampleCount int
}

// NewVoiceMonitor returns a monitor that takes audio above thresholdDBFS as speech.
func NewVoiceMonitor(thresholdDBFS float64) *VoiceMonitor {
	return &VoiceMonitor{
		detector: audio.VoiceDetector{ThresholdDBFS: thresholdDBFS}, decoder: newTranscoder(opus.BandwidthNarrowband),
	}
}

// IsSpeaking reports whether speech is in progress.
func (m *VoiceMonitor) IsSpeaking() bool { return m.isSpeaking }

// PushPacket takes a copy of packet. With isEcho, its audio cannot start speech.
func (m *VoiceMonitor) PushPacket(packet *rtp.Packet, encoding string, isEcho bool) {
	var samples []int16
	if codec := findCodec(encoding); codec == Opus {
		samples = m.decoder.DecodePacket(packet.Payload)
	} else if codec != nil {
		samples = codec.expandPayload(packet.Payload)
	}
	for m.samples = append(m.samples, samples...); len(m.samples) >= narrowbandFrameSamples; {
		frame := m.samples[:narrowbandFrameSamples]
		if m.samples = m.samples[narrowbandFrameSamples:]; isEcho && !m.isSpeaking {
			frame = nil
		}
		m.isSpeaking, m.idleTime = m.detector.DetectVoice(frame), 0
	}
	m.preRoll = append(m.preRoll, monitoredPacket{packet.Clone(), len(samples)})
	m.preRollSampleCount += len(samples)
	for m.preRollSampleCount-m.preRoll[0].sampleCount >= preRollSamples || len(m.preRoll) > maxPreRollPackets {
		m.preRollSampleCount -= m.preRoll[0].sampleCount
		m.preRoll = m.preRoll[1:]
	}
}

// TakePackets returns the packets since its previous call, up to audio.PreRollTime of them.
func (m *VoiceMonitor) TakePackets() (packets []*rtp.Packet) {
	for _, kept := range m.preRoll {
		packets = append(packets, kept.packet)
	}
	m.preRoll, m.preRollSampleCount = nil, 0
	return packets
}

// Tick ends the speech of a caller that suppresses silence. Call it once per FrameDuration.
func (m *VoiceMonitor) Tick() {
	if m.idleTime += FrameDuration; m.idleTime == audio.VoiceHangTime {
		m.detector, m.isSpeaking, m.samples = audio.VoiceDetector{ThresholdDBFS: m.detector.ThresholdDBFS}, false, nil
		m.TakePackets()
	}
}
