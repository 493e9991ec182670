package radio

import (
	"slices"
	"strings"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// tailTime of audio follows each release, because the sound card delivers it later than the key's state.
	tailTime = 200 * time.Millisecond
	// squelchTailTime is how long a receiver may report a carrier after its own transmitter is unkeyed.
	squelchTailTime = 700 * time.Millisecond
	// silenceLevelDBFS is the level below which input is no speech.
	silenceLevelDBFS = -60

	voiceSource, commandSource = "voice detector", "command "
)

// heldKey is a source of actionTalk, actionCarrier or actionEmergency that is active.
type heldKey struct {
	action    string
	pressedAt time.Time
	// isStuck means that Config.TalkTimeout has passed. The source is ignored until its release.
	isStuck bool
}

type talkState struct {
	// keys is indexed by the name of the source.
	keys     map[string]*heldKey
	detector audio.VoiceDetector
	// preRoll has the latest frames that no proxy took. The last frame of any kind arrived at capturedAt.
	preRoll    [][]int16
	capturedAt time.Time

	// proxy takes the input until tailTime after keyedAt, and is nil otherwise.
	proxy   *floorproxy.Proxy
	keyedAt time.Time
	// needsRequest means that the hold has ended, and that the speech continues in a further burst.
	needsRequest bool
	// hasButton means that the talker has used a key other than a carrier, and thus knows the tones.
	hasButton bool
}

func (r *radio) handleKey(source, action string, isDown bool) {
	if !isDown {
		delete(r.talk.keys, source)
		return
	}
	switch action {
	case actionWithdraw:
		r.proxies.GetProxy(r.talkGroup).WithdrawAlarms()
	case actionReplay:
		r.requestReplay()
	case actionAcknowledge:
		r.acknowledgeOrder()
	case actionNextGroup:
		groups := r.listSelectableGroups()
		current := r.talkGroup
		if wire.GroupID(current).IsFallbackGroup() {
			current = r.selection.Selected
		}
		r.selectGroup(groups[(slices.Index(groups, current)+1)%len(groups)])
	default:
		if r.talk.keys[source] == nil || action == actionEmergency {
			r.talk.keys[source] = &heldKey{action: action, pressedAt: r.now}
		}
		switch action {
		case actionEmergency:
			r.requestEmergency("")
		case actionTalk:
			r.requestFloor(client.PriorityNormal, "")
		}
	}
}

func (r *radio) handleCommand(line string) {
	command := strings.TrimSpace(line)
	switch group, isSelect := strings.CutPrefix(command, "select "); {
	case command == "release":
		r.handleKey(commandSource+actionTalk, actionTalk, false)
		r.handleKey(commandSource+actionEmergency, actionEmergency, false)
	case isSelect && slices.Contains(r.listSelectableGroups(), group):
		r.selectGroup(group)
	case command != actionCarrier && slices.Contains(keyActions, command):
		r.handleKey(commandSource+command, command, true)
	default:
		r.logger.Error("unknown command, or group that cannot be selected", "command", command)
		r.output.queueTone(floorproxy.ToneRefused)
	}
}

// requestEmergency raises an alarm, unless the speech continues that of alarmID.
func (r *radio) requestEmergency(alarmID string) {
	r.proxies.BindProvisionalSpeech()
	r.handset.SelectEmergencyGroup()
	r.followSelection()
	r.requestFloor(client.PriorityEmergency, alarmID)
}

// findLatestAlarm returns the alarm of the emergency key's latest press, or the zero value.
func (r *radio) findLatestAlarm() (latest client.Alarm) {
	for _, own := range r.handset.OwnAlarms() {
		if own.Sequence > latest.Sequence {
			latest = own
		}
	}
	return latest
}

// requestFloor stays in the group of a transmission in progress. alarmID is as for requestEmergency.
func (r *radio) requestFloor(priority client.Priority, alarmID string) {
	t, orderToken, previousSelected := &r.talk, uint64(0), r.selection.Selected
	if t.proxy == nil {
		r.interruptReplay()
		_, orderToken = r.handset.BeginTransmission(priority == client.PriorityEmergency)
		r.followSelection()
		t.proxy = r.proxies.GetProxy(r.talkGroup)
	}
	t.keyedAt, t.needsRequest = r.now, false
	if alarmID == "" {
		t.proxy.RequestFloor(priority)
	} else {
		t.proxy.RequestForAlarm(alarmID)
	}
	// A profile that arrives after BeginTransmission changes Selected, but not the group of the transmission.
	isSelected := t.proxy.Group == r.selection.Selected || t.proxy.Group == previousSelected
	if r.isSelectionProvisional && priority != client.PriorityEmergency && isSelected {
		t.proxy.MarkProvisional()
	}
	if order := (proxyset.BurstID{Group: r.talkGroup, Token: orderToken}); !r.output.hasBurst(order) &&
		!slices.Contains(r.replay.requested, order) {
		t.proxy.MarkReadBack(orderToken)
	}
	for _, frame := range t.preRoll {
		t.proxy.HandleFrame(r.codec.EncodeFrame(frame))
	}
	t.preRoll = nil
}

func (r *radio) endTalk() {
	t := &r.talk
	t.proxy.ReleaseFloor()
	t.proxy, t.preRoll, t.needsRequest, t.hasButton = nil, nil, false, false
	r.handset.EndTransmission()
}

// updateTalk makes the request follow the keys. It runs after every operation.
func (r *radio) updateTalk() {
	t, now := &r.talk, r.now
	isKeyed, priority := false, client.PriorityNormal
	for source, key := range t.keys {
		if !key.isStuck && now.Sub(key.pressedAt) > r.config.TalkTimeout {
			key.isStuck = true
			r.logger.Warn("a key is stuck, and is ignored until its release",
				"key", source, "talk_timeout", r.config.TalkTimeout)
			r.output.queueTone(floorproxy.ToneRevoked)
			r.recordSpeechLoss(r.talkGroup, "talk_timeout")
		}
		if key.isStuck || r.isEnding || key.action == actionCarrier && (r.isInputBlocked() || r.isRepeaterHang(key)) {
			continue
		}
		isKeyed, t.hasButton = true, t.hasButton || key.action != actionCarrier
		if key.action == actionEmergency {
			priority = client.PriorityEmergency
		}
	}
	switch {
	case priority == client.PriorityEmergency && t.proxy != nil && r.mustMoveEmergency():
		r.requestEmergency(r.findLatestAlarm().ID)
	case priority == client.PriorityEmergency && (t.proxy == nil || t.needsRequest): // Only a press raises an alarm.
		r.requestFloor(priority, r.findLatestAlarm().ID)
	case isKeyed && (t.proxy == nil || t.needsRequest):
		r.requestFloor(priority, "")
	case isKeyed:
		t.keyedAt = now
	case t.proxy != nil && now.Sub(t.keyedAt) >= tailTime:
		r.endTalk()
	}
}

// mustMoveEmergency reports whether the transmission is in a group that the fallback group replaces, or that a newer
// profile no longer permits.
func (r *radio) mustMoveEmergency() bool {
	if wire.IsCallGroup(r.talkGroup) || wire.GroupID(r.talkGroup).IsFallbackGroup() {
		return false
	}
	talkGroups := r.handset.Profile().ListTalkGroups()
	return r.selection.Fallback.Replaces(r.talkGroup) || len(talkGroups) > 0 && !slices.Contains(talkGroups, r.talkGroup)
}

// isInputBlocked reports whether a carrier or a voice could be the echo of the radio's own output.
func (r *radio) isInputBlocked() bool {
	return r.talk.proxy == nil && (r.output.isActive() && r.config.isHalfDuplex() || r.isInSquelchTail())
}

func (r *radio) isInSquelchTail() bool {
	return r.config.Transmitter != nil && !r.output.isActive() && r.now.Sub(r.output.endedAt) < squelchTailTime
}

// isRepeaterHang reports whether carrier has been present since the squelch tail or before, and is silent.
func (r *radio) isRepeaterHang(carrier *heldKey) bool {
	t := &r.talk
	latestFrames := t.preRoll[max(len(t.preRoll)-int(audio.PreRollTime/client.FrameDuration), 0):]
	return r.config.Transmitter != nil && t.proxy == nil && carrier.pressedAt.Sub(r.output.endedAt) < squelchTailTime &&
		!slices.ContainsFunc(latestFrames, func(frame []int16) bool { return audio.MeasureLevel(frame) > silenceLevelDBFS })
}

func (r *radio) handleCapturedFrame(frame []int16) {
	t := &r.talk
	t.capturedAt = r.now
	if t.proxy != nil && t.proxy.IsCapturing() {
		t.proxy.HandleFrame(r.codec.EncodeFrame(frame))
	} else {
		keptCount := int(audio.PreRollTime / client.FrameDuration)
		if age := r.now.Sub(r.output.endedAt); r.config.Transmitter != nil && age < squelchTailTime+tailTime {
			keptCount = max(keptCount, int(age/client.FrameDuration)) // Speech that outlasts the tail keeps its start.
		}
		t.preRoll = append(t.preRoll, frame)
		t.preRoll = t.preRoll[max(len(t.preRoll)-keptCount, 0):]
	}
	if r.config.IsPipe && !r.config.canTalk() && r.speechLoss == nil && audio.MeasureLevel(frame) > silenceLevelDBFS {
		r.logger.Error("the input is discarded, because nothing starts a burst; set voice_threshold_dbfs, command_fifo or a key")
		r.recordSpeechLoss(r.talkGroup, "no_talk_key")
	}
	// Blocked input says nothing about the end of the noise on which the detector is stuck.
	if key := t.keys[voiceSource]; r.config.VoiceThresholdDBFS != 0 && (key == nil || !key.isStuck || !r.isInputBlocked()) {
		if r.isInputBlocked() {
			frame = nil
		}
		r.handleKey(voiceSource, actionCarrier, t.detector.DetectVoice(frame))
	}
}

// detectMissingInput ends the speech of a pipe or a sound card that has stopped without trailing silence.
func (r *radio) detectMissingInput() {
	if t := &r.talk; r.now.Sub(t.capturedAt) > audio.VoiceHangTime && len(r.operations) == 0 {
		t.preRoll, t.detector = nil, audio.VoiceDetector{ThresholdDBFS: r.config.VoiceThresholdDBFS}
		r.handleKey(voiceSource, actionCarrier, false)
	}
}

// floorNotifier plays the floor's tones. In half duplex, those of a request would be heard only after its end.
type floorNotifier struct {
	radio *radio
	proxy *floorproxy.Proxy
}

func (n floorNotifier) queueRequestTone(tone floorproxy.Tone) {
	if !n.radio.config.isHalfDuplex() {
		n.radio.output.queueTone(tone)
	}
}

func (n floorNotifier) NotifyQueued(int, client.Priority) { n.queueRequestTone(floorproxy.ToneQueued) }

func (n floorNotifier) NotifyGranted(client.Priority, time.Duration) {
	n.queueRequestTone(floorproxy.ToneGranted)
}

func (n floorNotifier) NotifyRefused(reason client.Reason) {
	n.reportEnd(floorproxy.ToneRefused, reason)
}

// reportEnd announces that a request has ended. The proxy takes no further input of a key that is still held.
func (n floorNotifier) reportEnd(tone floorproxy.Tone, reason client.Reason) {
	n.radio.output.queueTone(tone)
	if n.radio.talk.proxy == n.proxy {
		n.radio.recordSpeechLoss(n.proxy.Group, reason)
	}
}

// NotifyRevoked continues the speech after an outage, and that of a talker who cannot know that the hold has ended.
// A dispatcher's revocation is final.
func (n floorNotifier) NotifyRevoked(reason client.Reason) {
	t := &n.radio.talk
	isOutage := reason == client.ReasonLeaseExpired || reason == client.ReasonRestored
	isUnaware := !t.hasButton && (reason == client.ReasonPreempted || reason == client.ReasonMaxBurst)
	if t.proxy == n.proxy && (isOutage || isUnaware) {
		t.needsRequest = true
		n.proxy.ContinueSpeech()
	} else {
		n.reportEnd(floorproxy.ToneRevoked, reason)
	}
}

func (floorNotifier) NotifyFloor(client.Event) {}
