package sip

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtp"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/floorcontrol"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

// minStallDuration is the interval between ticks from which packets may have accumulated in the sockets.
const minStallDuration = 100 * time.Millisecond

// bridge connects the media sockets of one call to one group of a handset. It is safe for
// concurrent use.
type bridge struct {
	audio, control *mediaSocket
	boundAt        time.Time
	portHistory    *portHistory
	portUse        *portUse
	account        *sharedHandset

	mutex sync.Mutex
	// isRunning is false before setHandset and after stop. The caller's input
	// can only raise an alarm then, because another call may be using the handset's group.
	isRunning bool
	// hasEnded means that the caller hears nothing, although the bridge may still run for its queued speech.
	hasEnded bool
	downlink *media.Downlink
	keys     media.KeyDetector
	proxy    *floorcontrol.Caller
	// handset and listener are set while the bridge is running.
	handset  *callHandset
	listener *groupListener
	// hasEmergency means that this call, and not only another of its account, has raised an alarm.
	hasEmergency bool
	fallback     client.Fallback
	// incidents are those of the account, oldest first.
	incidents []client.Membership
	// alarms are the account's, as of the latest event.
	alarms  []client.Alarm
	audible audibleGroup
	// departedSpeech is for groups in which the call is not, until the account takes it.
	departedSpeech map[string][]floorproxy.Burst
}

// newBridge requires a later history.endUse of the result's portUse.
func newBridge(config *Config, history *portHistory, group string, account *sharedHandset) (*bridge, error) {
	audio, control, err := bindMediaSockets(config, history.listCandidates(account.name))
	if err != nil {
		return nil, err
	}
	use, foreignUses := history.beginUse(account.name, audio.socket.GetPort())
	audio.foreignUses, control.foreignUses = foreignUses, foreignUses
	audio.onLatch = func(stream streamID) { history.setStream(use, stream) }
	downlink := media.NewDownlink(time.Now())
	proxy := newProxy(group, account, downlink.PlayTone, func(message mcptt.Message) {
		message.SSRC = downlink.SSRC()
		control.sendPacket(message)
	})
	if account.settings.VoiceThresholdDBFS != 0 {
		proxy.EnableVoiceKey(account.settings.VoiceThresholdDBFS)
	}
	b := &bridge{
		audio: audio, control: control, account: account, downlink: downlink, proxy: proxy, boundAt: time.Now(),
		portHistory: history, portUse: use,
	}
	go receivePackets(audio, parseAudioPacket, b.handleAudioPacket)
	go receivePackets(control, parseFloorMessages, b.handleFloorMessages)
	return b, nil
}

// newEndedBridge returns a bridge without a caller or sockets, which can only send queued speech.
func newEndedBridge(group string, account *sharedHandset) *bridge {
	proxy := newProxy(group, account, func(floorproxy.Tone) {}, func(mcptt.Message) {})
	proxy.SetSession(media.Session{})
	return &bridge{account: account, proxy: proxy, hasEnded: true}
}

func newProxy(
	group string, account *sharedHandset, playTone func(floorproxy.Tone), sendMessage func(mcptt.Message),
) *floorcontrol.Caller {
	var proxy *floorproxy.Proxy
	proxy = &floorproxy.Proxy{
		Group: group, AlarmGroups: []string{getAlarmGroup(group)}, PlayTone: playTone,
		OnSpeechDiscarded: func(frameCount int, reason client.Reason) {
			logDiscardedSpeech(account.logger.With("group", proxy.Group), frameCount, string(reason))
		},
	}
	return floorcontrol.NewCaller(proxy, sendMessage)
}

func logDiscardedSpeech(logger *slog.Logger, frameCount int, reason string) {
	logger.Warn("speech is neither sent nor stored", "frame_count", frameCount, "reason", reason)
}

// acceptStreams returns when the call may be answered.
func (b *bridge) acceptStreams() {
	time.Sleep(time.Until(b.boundAt.Add(staleStreamTimeout)))
	b.audio.acceptStreams()
	b.control.acceptStreams()
}

// run exchanges media until ctx ends.
func (b *bridge) run(ctx context.Context) {
	ticker := time.NewTicker(media.FrameDuration)
	defer ticker.Stop()
	var backlogDeadline time.Time
	for lastTick, hasEnded := time.Now(), false; !hasEnded; {
		select {
		case <-ticker.C:
			b.updateState(func() {
				b.updateRedirection()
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

// sendQueuedSpeech returns when the caller's queued speech is sent, or ctx ends.
func (b *bridge) sendQueuedSpeech(ctx context.Context) {
	for ticks := time.Tick(media.FrameDuration); b.prepareEnd() && ctx.Err() == nil; {
		<-ticks
		b.updateState(func() {
			b.updateRedirection()
			b.proxy.Tick()
		})
	}
}

// stop returns the speech that is neither sent nor recorded. A further call returns nothing.
func (b *bridge) stop() (bursts []floorproxy.Burst) {
	b.updateState(func() { bursts, b.isRunning = b.proxy.Close(), false })
	return bursts
}

func (b *bridge) takeDepartedSpeech() (groups map[string][]floorproxy.Burst) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	groups, b.departedSpeech = b.departedSpeech, map[string][]floorproxy.Burst{}
	return groups
}

func (b *bridge) prepareEnd() (needsTick bool) {
	b.updateState(func() {
		if needsTick = b.proxy.PrepareEnd(); !b.hasEnded {
			if b.hasEnded = true; needsTick {
				b.reportHearing()
			}
		}
	})
	return needsTick
}

func (b *bridge) closeSockets() {
	b.audio.socket.Close()
	b.control.socket.Close()
}

func (b *bridge) setHandset(handset *client.Handset, listener *groupListener) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.handset, b.listener = &callHandset{handset, b}, listener
	b.proxy.Handset, b.isRunning, b.fallback = b.handset, true, handset.Selection().Fallback
	b.incidents, b.alarms, b.departedSpeech = handset.Profile().Incidents, handset.OwnAlarms(), map[string][]floorproxy.Burst{}
	b.adoptOrphanedAlarms()
	b.proxy.OnBacklogReturned = func(rest floorproxy.Burst) { b.account.speechFile.AddBacklog(b.proxy.Group, rest) }
	b.proxy.MoveEmergencySpeech, b.proxy.OnSpeechQueued = b.moveEmergencySpeech, b.account.speechChanged.RequestSave
	b.reportHearing()
}

func (b *bridge) setSession(session media.Session, signalling netip.Addr) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.portHistory.setOfferedPorts(b.portUse, session.AudioAddress.Port(), session.FloorAddress.Port())
	b.audio.setKeys(session.CallerKey, session.GatewayKey)
	b.audio.setRemoteAddress(session.AudioAddress, signalling)
	b.control.setRemoteAddress(session.FloorAddress, signalling)
	// Callers differ in whether a stream's rollover counter outlasts its key, and another phone does not know it.
	previous := b.downlink.Session
	if previous.IsEncrypted() && (previous.GatewayKey != session.GatewayKey || previous.CallerKey != session.CallerKey) {
		b.downlink.ChangeSSRC()
	}
	b.downlink.Session = session
	b.proxy.SetSession(session)
	b.reportHearing()
}

// reportHearing keeps a call that is on hold, or has ended, from counting as listening. It requires b.mutex.
func (b *bridge) reportHearing() {
	if b.isRunning {
		b.account.setHearing(b.listener, b.hasEnded || !b.downlink.Session.CallerReceives, b.hasEnded)
	}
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
	group, isHandled := "", false
	if isEmergency {
		group = b.beginEmergency()
	}
	b.updateState(func() {
		update()
		isHandled = true
	})
	if isEmergency && !isHandled {
		_, _ = b.account.raiseAlarm(group) // It logs its error.
	}
}

func (b *bridge) handleKey(key byte) {
	b.handleInput(key == floorcontrol.EmergencyKey, func() { b.proxy.HandleKey(key) })
}

func (b *bridge) handleEvent(event client.Event) {
	b.updateState(func() {
		// The burst of a group that the call has just left would never end.
		if event.Type != client.EventBurstStarted || event.Group == b.proxy.Group {
			b.proxy.HandleEvent(event)
		}
		switch event.Type {
		case client.EventAlarmChanged:
			b.alarms = b.handset.OwnAlarms()
		case client.EventFallbackChanged:
			b.fallback = b.handset.Selection().Fallback
		case client.EventProfileChanged:
			b.incidents = b.handset.Profile().Incidents
		}
		b.continueEmergency()
		b.updateRedirection()
	})
}

// handleFrame returns why the caller does not get frame, or the empty reason.
func (b *bridge) handleFrame(frame client.Frame) client.Reason {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isRunning || b.hasEnded {
		return client.ReasonOtherGroup
	}
	if !b.downlink.Session.CallerReceives {
		return client.ReasonSoundOff
	}
	now := time.Now()
	if !b.selectFrame(frame, now) {
		return client.ReasonOtherGroup
	}
	packet := b.downlink.ConvertFrame(now, frame.Token, frame.Sequence, frame.Payload)
	if packet == nil {
		return client.ReasonFramesLost
	}
	b.sendAudioPacket(packet)
	b.proxy.HandlePlayback()
	return ""
}

func (b *bridge) handleAudioPacket(packet *rtp.Packet) {
	b.updateState(func() { b.proxy.HandleAudio(packet) })
	for _, key := range b.detectKeys(packet) {
		b.handleKey(key)
	}
}

func (b *bridge) detectKeys(packet *rtp.Packet) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.downlink.Session.IsTelephoneEvent(packet.PayloadType) {
		return nil
	}
	return b.keys.DetectKeys(packet)
}

func (b *bridge) handleFloorMessages(messages []mcptt.Message) {
	for _, message := range messages {
		b.handleInput(floorcontrol.IsEmergencyRequest(message), func() { b.proxy.HandleMessage(message) })
	}
}

func (b *bridge) sendAudioPacket(packet *rtp.Packet) {
	if packet != nil && b.downlink.Session.CallerReceives {
		b.audio.sendPacket(packet)
	} else if packet != nil {
		b.downlink.DiscardPacket()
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
