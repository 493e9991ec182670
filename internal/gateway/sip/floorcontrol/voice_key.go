package floorcontrol

import (
	"time"

	"github.com/pion/rtp"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/media"
)

// echoTime is how long after the audio to the caller its own audio may be the echo of that.
const echoTime = 400 * time.Millisecond

// voiceKey holds the floor while a caller without keys speaks.
type voiceKey struct {
	proxy   *floorproxy.Proxy
	monitor *media.VoiceMonitor
	// playTone does not lengthen remainingEcho.
	playTone      func(floorproxy.Tone)
	remainingEcho time.Duration
	// isPressed means that the floor has been requested for the speech in progress.
	isPressed bool
}

// EnableVoiceKey makes audio above thresholdDBFS request the floor, unless the caller has MCPTT floor control. It must
// precede SetSession.
func (c *Caller) EnableVoiceKey(thresholdDBFS float64) {
	c.voice = &voiceKey{proxy: c.Proxy, monitor: media.NewVoiceMonitor(thresholdDBFS), playTone: c.PlayTone}
	c.PlayTone = c.voice.playAudibleTone
}

func (c *Caller) isKeyedByVoice() bool { return c.voice != nil && !c.session.FloorAddress.IsValid() }

// HandlePlayback says that a frame of the group has been sent to the caller.
func (c *Caller) HandlePlayback() {
	if c.voice != nil {
		c.voice.remainingEcho = max(c.voice.remainingEcho, echoTime)
	}
}

// handleVoice passes packet to the proxy together with the earlier ones, once that takes audio.
func (c *Caller) handleVoice(packet *rtp.Packet) {
	v := c.voice
	v.monitor.PushPacket(packet, c.session.UplinkEncodings[packet.PayloadType], v.remainingEcho > 0 || !c.session.CallerSends)
	if c.followVoice(); c.IsCapturing() {
		for _, kept := range v.monitor.TakePackets() {
			c.uplink.PushPacket(kept, c.session.UplinkEncodings[kept.PayloadType])
		}
	}
}

func (c *Caller) tickVoice() {
	c.voice.remainingEcho = max(c.voice.remainingEcho-media.FrameDuration, 0)
	c.voice.monitor.Tick()
	c.followVoice()
}

func (c *Caller) followVoice() {
	if v := c.voice; v.isPressed != v.monitor.IsSpeaking() {
		if v.isPressed = !v.isPressed; v.isPressed {
			c.RequestFloor(client.PriorityNormal)
		} else {
			c.ReleaseFloor()
		}
	}
}

func (v *voiceKey) playAudibleTone(tone floorproxy.Tone) {
	v.remainingEcho = tone.Duration() + echoTime
	v.playTone(tone)
}

// playRequestTone omits the tone during speech, because it would key the radio whose user is talking.
func (v *voiceKey) playRequestTone(tone floorproxy.Tone) {
	if !v.monitor.IsSpeaking() {
		v.playAudibleTone(tone)
	}
}

func (v *voiceKey) NotifyQueued(int, client.Priority) { v.playRequestTone(floorproxy.ToneQueued) }

func (v *voiceKey) NotifyGranted(client.Priority, time.Duration) {
	v.playRequestTone(floorproxy.ToneGranted)
}

func (v *voiceKey) NotifyRefused(client.Reason) { v.playAudibleTone(floorproxy.ToneRefused) }

// NotifyRevoked continues the speech in a further burst, because its talker cannot hear a tone. A dispatcher's
// revocation is final, and so is the maximum burst, which ends a stuck carrier.
func (v *voiceKey) NotifyRevoked(reason client.Reason) {
	isTemporary := reason == client.ReasonPreempted || reason == client.ReasonLeaseExpired || reason == client.ReasonRestored
	if isTemporary && v.monitor.IsSpeaking() {
		v.isPressed = false
		v.proxy.ContinueSpeech()
	} else {
		v.playAudibleTone(floorproxy.ToneRevoked)
	}
}

func (*voiceKey) NotifyFloor(client.Event) {}
