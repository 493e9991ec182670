package sip

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtp"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

// minStallDuration is the interval between ticks from which packets may have accumulated in the sockets.
const minStallDuration = 100 * time.Millisecond

const speechDiscardedMessage = "speech after an emergency request is not stored"

// bridge connects the media sockets of one call to one group of a handset. It is safe for
// concurrent use.
type bridge struct {
	audio, control *mediaSocket
	account        *sharedHandset

	mutex sync.Mutex
	// isRunning is false before setHandset and after stop. The caller's input
	// can only raise an alarm then, because another call may be using the handset's group.
	isRunning bool
	// hasEnded means that the caller hears nothing, although the bridge may still run for its queued speech.
	hasEnded bool
	downlink *media.Downlink
	keys     media.KeyDetector
	proxy    *floorproxy.Proxy
}

func newBridge(config *Config, group string, account *sharedHandset) (*bridge, error) {
	audio, control, err := bindMediaSockets(config.Listen.Addr(), config.MediaPorts)
	if err != nil {
		return nil, err
	}
	downlink := media.NewDownlink(time.Now())
	proxy := &floorproxy.Proxy{Group: group, PlayTone: downlink.PlayTone, SendMessage: func(message mcptt.Message) {
		message.SSRC = downlink.SSRC()
		control.sendPacket(message)
	}}
	proxy.AlarmGroup, proxy.OnSpeechDiscarded = getAlarmGroup(group), newDiscardLogger(account, group)
	return &bridge{audio: audio, control: control, account: account, downlink: downlink, proxy: proxy}, nil
}

// newEndedBridge returns a bridge without a caller or sockets, which can only send queued speech.
func newEndedBridge(group string, account *sharedHandset) *bridge {
	proxy := &floorproxy.Proxy{Group: group, PlayTone: func(media.Tone) {}, OnSpeechDiscarded: newDiscardLogger(account, group)}
	proxy.SetSession(media.Session{Codec: media.Opus, CallerSends: true})
	return &bridge{account: account, proxy: proxy, hasEnded: true}
}

// newDiscardLogger returns a function that logs the loss of speech that was queued for group.
func newDiscardLogger(account *sharedHandset, group string) func(frameCount int, reason client.Reason) {
	return func(frameCount int, reason client.Reason) {
		account.logger.Warn(speechDiscardedMessage, "group", group, "frame_count", frameCount, "reason", reason)
	}
}

// run exchanges media until ctx ends.
func (b *bridge) run(ctx context.Context) {
	go receivePackets(b.audio, parseAudioPacket, b.handleAudioPacket)
	go receivePackets(b.control, parseFloorMessages, b.handleFloorMessages)
	ticker := time.NewTicker(media.FrameDuration)
	defer ticker.Stop()
	var backlogDeadline time.Time
	for lastTick, hasEnded := time.Now(), false; !hasEnded; {
		select {
		case <-ticker.C:
			b.updateState(func() {
				b.proxy.Tick()
				b.sendAudioPacket(b.downlink.GeneratePacket(time.Now()))
			})
		case <-ctx.Done():
			hasEnded = true
		}
		now := time.Now()
		if now.Sub(lastTick) >= minStallDuration {
			backlogDeadline = now.Add(floorproxy.BacklogReadTime)
		}
		lastTick = now
	}
	time.Sleep(time.Until(backlogDeadline)) // After a stall, a BYE can be handled before the audio that preceded it.
}

// stop waits until the caller's queued speech is sent. When ctx ends, it returns the speech that has no hold yet.
func (b *bridge) stop(ctx context.Context) (queuedSpeech [][]byte) {
	for ticks := time.Tick(media.FrameDuration); b.prepareEnd() && ctx.Err() == nil; {
		<-ticks
		b.updateState(b.proxy.Tick)
	}
	b.updateState(func() {
		if errors.Is(context.Cause(ctx), errReplaced) {
			b.proxy.RequeueEmergencyBacklog()
		}
		queuedSpeech, b.isRunning = b.proxy.FlushAudio(), false
	})
	return queuedSpeech
}

func (b *bridge) prepareEnd() (needsTick bool) {
	b.updateState(func() { needsTick, b.hasEnded = b.proxy.PrepareEnd(), true })
	return needsTick
}

func (b *bridge) listQueuedSpeech() (frames [][]byte) {
	b.updateState(func() { frames = b.proxy.ListQueuedSpeech() })
	return frames
}

// resumeQueuedSpeech takes over the speech that waits for listener, if the bridge can request a hold for it now.
func (b *bridge) resumeQueuedSpeech(listener *groupListener) {
	b.updateState(func() {
		if !b.proxy.IsIdle() {
			return
		}
		if frames := b.account.takeQueuedSpeech(listener); !b.proxy.ResumeQueuedSpeech(frames) {
			b.account.returnQueuedSpeech(listener, frames)
		}
	})
}

func (b *bridge) closeSockets() {
	b.audio.socket.Close()
	b.control.socket.Close()
}

func (b *bridge) setHandset(handset floorproxy.Handset) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.proxy.Handset, b.isRunning = handset, true
}

func (b *bridge) setSession(session media.Session, signalling netip.Addr) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.audio.setRemoteAddress(session.AudioAddress, signalling)
	b.control.setRemoteAddress(session.FloorAddress, signalling)
	b.downlink.Session = session
	b.proxy.SetSession(session)
}

// updateState runs update under the mutex, if the bridge is running.
func (b *bridge) updateState(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isRunning {
		update()
	}
}

func (b *bridge) announceFloor() { b.updateState(b.proxy.AnnounceFloor) }

// handleInput is updateState for the caller's input. An emergency raises its alarm even after the call has ended.
func (b *bridge) handleInput(isEmergency bool, update func()) {
	isHandled := false
	b.updateState(func() {
		update()
		isHandled = true
	})
	if isEmergency && !isHandled {
		_, _ = b.account.raiseAlarm(b.proxy.Group) // It logs its error.
	}
}

func (b *bridge) handleKey(key byte) {
	b.handleInput(key == floorproxy.EmergencyKey, func() { b.proxy.HandleKey(key) })
}

func (b *bridge) handleEvent(event client.Event) {
	b.updateState(func() { b.proxy.HandleEvent(event) })
}

// handleFrame returns why the caller does not get frame, or the empty reason.
func (b *bridge) handleFrame(frame client.Frame) client.Reason {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isRunning || b.hasEnded || !b.downlink.Session.CallerReceives {
		return client.ReasonOtherGroup
	}
	packet := b.downlink.ConvertFrame(time.Now(), frame.Token, frame.Sequence, frame.Payload)
	if packet == nil {
		return client.ReasonFramesLost
	}
	b.sendAudioPacket(packet)
	return ""
}

func (b *bridge) handleAudioPacket(packet *rtp.Packet) {
	b.updateState(func() { b.proxy.HandleAudio(packet) })
	if key, isNew := b.detectKey(packet); isNew {
		b.handleKey(key)
	}
}

func (b *bridge) detectKey(packet *rtp.Packet) (key byte, isNew bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if eventType := b.downlink.Session.EventPayloadType; eventType == 0 || packet.PayloadType != eventType {
		return 0, false
	}
	return b.keys.DetectKey(packet)
}

func (b *bridge) handleFloorMessages(messages []mcptt.Message) {
	for _, message := range messages {
		b.handleInput(floorproxy.IsEmergencyRequest(message), func() { b.proxy.HandleMessage(message) })
	}
}

func (b *bridge) sendAudioPacket(packet *rtp.Packet) {
	if packet != nil && b.downlink.Session.CallerReceives {
		b.audio.sendPacket(packet)
	}
}

func parseAudioPacket(datagram []byte) (_ *rtp.Packet, ssrc uint32, isValid bool) {
	// RTCP that a caller multiplexes on the RTP port reads as these payload types (RFC 5761, section 4).
	const firstRTCPType, lastRTCPType = 72, 79
	packet := &rtp.Packet{}
	isValid = packet.Unmarshal(datagram) == nil && packet.Version == 2
	return packet, packet.SSRC, isValid && (packet.PayloadType < firstRTCPType || packet.PayloadType > lastRTCPType)
}

func parseFloorMessages(datagram []byte) (_ []mcptt.Message, ssrc uint32, isValid bool) {
	messages, err := mcptt.ParseMessages(datagram)
	if err != nil || len(messages) == 0 {
		return nil, 0, false
	}
	return messages, messages[0].SSRC, true
}
