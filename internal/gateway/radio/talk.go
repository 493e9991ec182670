package radio

import (
	"slices"
	"strings"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
)

const (
	// tailTime of audio follows each release, because the sound card delivers it later than the key's state.
	tailTime = 200 * time.Millisecond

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
		r.proxies.GetProxy(r.selectedGroup).WithdrawAlarms()
	case actionReplay:
		r.requestReplay()
	case actionAcknowledge:
		r.acknowledgeOrder()
	case actionNextGroup:
		groups := r.listSelectableGroups()
		r.selectGroup(groups[(slices.Index(groups, r.selectedGroup)+1)%len(groups)])
	default:
		if r.talk.keys[source] == nil || action == actionEmergency {
			r.talk.keys[source] = &heldKey{action: action, pressedAt: time.Now()}
		}
		switch action {
		case actionEmergency:
			r.requestEmergency()
		case actionTalk:
			r.requestFloor(client.PriorityNormal)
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

func (r *radio) requestEmergency() {
	r.handset.SelectEmergencyGroup()
	r.updateSelectedGroup()
	if r.talk.proxy != r.proxies.GetProxy(r.selectedGroup) {
		r.endTalk()
	}
	r.requestFloor(client.PriorityEmergency)
}

// requestFloor stays in the group of a burst in progress.
func (r *radio) requestFloor(priority client.Priority) {
	t := &r.talk
	if t.proxy == nil {
		t.proxy = r.proxies.GetProxy(r.selectedGroup)
		r.interruptReplay()
	}
	t.keyedAt, t.needsRequest = time.Now(), false
	t.proxy.RequestFloor(priority)
	for _, frame := range t.preRoll {
		t.proxy.HandleFrame(r.codec.EncodeFrame(frame))
	}
	t.preRoll = nil
}

func (r *radio) endTalk() {
	if r.talk.proxy != nil {
		r.talk.proxy.ReleaseFloor()
	}
	r.talk.proxy, r.talk.needsRequest, r.talk.hasButton = nil, false, false
}

// updateTalk makes the request follow the keys. It runs after every operation.
func (r *radio) updateTalk() {
	t, now := &r.talk, time.Now()
	isKeyed, priority := false, client.PriorityNormal
	for source, key := range t.keys {
		if !key.isStuck && now.Sub(key.pressedAt) > r.config.TalkTimeout {
			key.isStuck = true
			r.logger.Warn("a key is stuck, and is ignored until its release",
				"key", source, "talk_timeout", r.config.TalkTimeout)
			r.output.queueTone(floorproxy.ToneRevoked)
			r.recordSpeechLoss(r.selectedGroup, "talk_timeout")
		}
		if key.isStuck || r.isEnding || key.action == actionCarrier && r.isInputBlocked() {
			continue
		}
		isKeyed, t.hasButton = true, t.hasButton || key.action != actionCarrier
		if key.action == actionEmergency {
			priority = client.PriorityEmergency
		}
	}
	switch {
	case isKeyed && (t.proxy == nil || t.needsRequest):
		r.requestFloor(priority)
	case isKeyed:
		t.keyedAt = now
	case t.proxy != nil && now.Sub(t.keyedAt) >= tailTime:
		r.endTalk()
	}
}

// isInputBlocked reports whether a carrier or a voice could be the echo of the radio's own output.
func (r *radio) isInputBlocked() bool {
	return r.talk.proxy == nil && r.output.isActive() && r.config.isHalfDuplex()
}

func (r *radio) handleCapturedFrame(frame []int16) {
	t := &r.talk
	t.capturedAt = time.Now()
	if t.proxy != nil && t.proxy.IsCapturing() {
		t.proxy.HandleFrame(r.codec.EncodeFrame(frame))
	} else {
		t.preRoll = append(t.preRoll, frame)
		t.preRoll = t.preRoll[max(len(t.preRoll)-int(audio.PreRollTime/client.FrameDuration), 0):]
	}
	if r.config.VoiceThresholdDBFS != 0 {
		if r.isInputBlocked() {
			frame = nil
		}
		r.handleKey(voiceSource, actionCarrier, t.detector.DetectVoice(frame))
	}
}

// detectMissingInput ends the speech of a pipe or a sound card that has stopped without trailing silence.
func (r *radio) detectMissingInput() {
	if t := &r.talk; time.Since(t.capturedAt) > audio.VoiceHangTime && len(r.operations) == 0 {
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
