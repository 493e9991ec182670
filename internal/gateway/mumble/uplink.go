package mumble

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pion/opus"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
)

const (
	// transmissionTimeout ends a transmission whose last packet does not arrive. Some clients mark no packet as last.
	transmissionTimeout = time.Second
	// discardTimeout replaces it while the transmission is discarded, so that the user's next one is not.
	discardTimeout = 400 * time.Millisecond
	// minPause between two packets may be the user's release and press of the key.
	minPause = 100 * time.Millisecond
)

// uplink is the client's transmission, which lasts from its first voice packet to the one marked as last.
type uplink struct {
	// isWhisper means that the transmission is not Opus for the channel.
	isTransmitting, isWhisper bool
	// receivedAt is zero before the session's first voice packet.
	receivedAt time.Time
	// proxy is nil unless the floor is requested for the transmission.
	proxy      *floorproxy.Proxy
	packetizer audio.Packetizer
	// needsRequest means that the speech continues in a further burst.
	needsRequest bool
	// refusal says why the rest of the transmission is discarded. It was last sent at refusedAt.
	refusal   string
	refusedAt time.Time

	// earlierGroup, unless it is empty, has the transmission, which began before the client learned of a move from there.
	earlierGroup string
	// unterminatedGroup is that of the previous transmission if only a timeout has ended it.
	unterminatedGroup string
	moves             []move
	held              *heldSpeech
	// A transmission that starts before loginMoveEnd may be meant for the channel of the previous session.
	loginMoveEnd time.Time
	// groupBeforeLogin is that channel until the answer to the login has reached the client.
	groupBeforeLogin string
	// openingTimes has Membership.OpenedAt for each group of the latest profile.
	openingTimes map[string]time.Time
	// seriesStarts has the starts of the client's last two series of messages, the earlier first.
	seriesStarts [2]time.Time
}

func (u *uplink) isDiscarding() bool {
	return u.isTransmitting && u.held == nil && !u.needsRequest && (u.proxy == nil || !u.proxy.IsCapturing())
}

func (s *session) handleDatagram(datagram protocol.Datagram) {
	u, now := &s.uplink, time.Now()
	voice, err := datagram.ParseVoice(false)
	if datagram.HasAudio() {
		isWhisper := err != nil || voice.Target != 0
		if u.isTransmitting && isWhisper != u.isWhisper && (isWhisper || !voice.IsLast) {
			s.endTransmission()
		}
		if !u.isTransmitting {
			s.startTransmission(now, isWhisper)
		} else if u.isDiscarding() && now.Sub(u.receivedAt) >= minPause && now.Sub(u.refusedAt) >= transmissionTimeout {
			s.refuseTransmission(u.refusal)
		}
		if u.receivedAt = now; u.held != nil {
			s.holdPacket(now, voice.Opus, voice.IsLast)
		} else if !u.isWhisper {
			s.sendPacket(voice.Opus)
		}
	}
	if voice.IsLast {
		s.endTransmission()
		u.unterminatedGroup = ""
	}
}

func (s *session) startTransmission(now time.Time, isWhisper bool) {
	u := &s.uplink
	if !isWhisper {
		s.updateChannels()
		s.handset.BeginTransmission(false)
	}
	switch u.isTransmitting, u.isWhisper, u.refusal = true, isWhisper, ""; {
	case isWhisper:
		s.refuseTransmission("Nobody hears you. The gateway takes only Opus, and no whisper or loopback test.")
	case now.Before(u.loginMoveEnd) && s.findEmergencyAlarm(s.view.ownGroup) == "":
		s.refuseTransmission("Nobody hears you, because your channel changed while you were away. Say it again. " +
			s.describeChannel())
	case len(u.moves) > 0:
		u.held = &heldSpeech{startedAt: now, deliveredOffset: s.connection.getDeliveredOffset()}
	default:
		u.needsRequest = true
	}
}

func (s *session) refuseTransmission(text string) {
	if s.uplink.refusal, s.uplink.refusedAt = text, time.Now(); text != "" {
		s.refuseAction(text)
	}
}

func (s *session) sendPacket(packet []byte) {
	u := &s.uplink
	if u.needsRequest {
		s.requestFloor()
	}
	if u.proxy != nil && u.proxy.IsCapturing() && u.packetizer.PushOpus(packet) == 0 {
		u.proxy.HandleInvalidAudio(1)
	}
}

// followUserMove continues a transmission in the channel that the user has asked for, as a further burst.
func (s *session) followUserMove() {
	u := &s.uplink
	s.assignHeldSpeech(true)
	s.releaseFloor()
	u.needsRequest, u.earlierGroup, u.moves, u.loginMoveEnd = u.isTransmitting && !u.isWhisper, "", nil, time.Time{}
}

// findEmergencyAlarm returns the ID of an unacknowledged alarm that makes speech in group an emergency, or the empty
// string. A fallback group stands for the account's groups, also after the cut.
func (s *session) findEmergencyAlarm(group string) (alarmID string) {
	for _, own := range s.handset.OwnAlarms() {
		isReplaced := wire.GroupID(own.Group).IsFallbackGroup() || wire.GroupID(group).IsFallbackGroup() ||
			!slices.Contains(s.handset.Profile().ListTalkGroups(), own.Group)
		if floorproxy.IsAlarmActive(own) && (own.Group == group || isReplaced && !wire.IsCallGroup(group)) {
			return own.ID
		}
	}
	return ""
}

func (s *session) requestFloor() {
	s.releaseFloor()
	u := &s.uplink
	group := cmp.Or(u.earlierGroup, s.view.ownGroup)
	alarmID := s.findEmergencyAlarm(group)
	if group == "" && (s.hasProfile || alarmID == "") {
		s.refuseTransmission("Nobody hears you. " + s.describeChannel())
		return
	}
	talkGroup, orderToken := s.handset.BeginTransmission(alarmID != "")
	u.proxy = s.proxies.GetProxy(group)
	u.packetizer = audio.Packetizer{Bandwidth: opus.BandwidthWideband, HandleFrame: u.proxy.HandleFrame}
	if alarmID != "" {
		u.proxy.RequestForAlarm(alarmID)
	} else {
		u.proxy.RequestFloor(client.PriorityNormal)
	}
	if group == "" {
		u.proxy.MarkProvisional()
		s.sendText("Your speech waits until the gateway reaches a server.")
	}
	isQueuedOrder := func(frame speechFrame) bool { return frame.source.Group == group && frame.source.Token == orderToken }
	if talkGroup != group {
		s.proxies.UpdateScannedGroups(s.scannedGroups)
	} else if !slices.ContainsFunc(s.downlink.queue, isQueuedOrder) {
		u.proxy.MarkReadBack(orderToken)
	}
}

func (s *session) releaseFloor() {
	u := &s.uplink
	if released := u.proxy; released != nil {
		u.packetizer.Flush()
		u.proxy = nil
		if released.ReleaseFloor(); len(released.ListBursts()) > 0 {
			s.proxies.SaveRequests.RequestSave()
		}
	}
	u.needsRequest = false
}

func (s *session) endTransmission() {
	u := &s.uplink
	if !u.isTransmitting {
		return
	}
	if s.assignHeldSpeech(true); u.proxy != nil {
		u.unterminatedGroup = u.proxy.Group
	}
	s.releaseFloor()
	u.isTransmitting, u.earlierGroup = false, ""
	s.handset.EndTransmission()
	s.updateChannels()
}

func (s *session) expireTransmission() {
	u := &s.uplink
	if silence := time.Since(u.receivedAt); silence >= transmissionTimeout || silence >= discardTimeout && u.isDiscarding() {
		s.endTransmission()
	}
}

// floorNotifier passes the outcomes of one proxy to the account's client, if it has one.
type floorNotifier struct {
	account *account
	proxy   *floorproxy.Proxy
}

var reasonTexts = map[client.Reason]string{
	client.ReasonPreempted:   "an emergency has taken the floor",
	client.ReasonRevoked:     "a dispatcher has revoked the floor, or your right to talk in the group has ended",
	client.ReasonMaxBurst:    "you have reached the time limit",
	client.ReasonNoQuorum:    "too few servers answer",
	client.ReasonQueueFull:   "too many requests are waiting",
	client.ReasonReceiveOnly: "you may only listen",
	client.ReasonNotMember:   "you are not a member",
	client.ReasonNoSuchGroup: "the group does not exist",
	client.ReasonOverloaded:  "the network is overloaded",
}

func (n floorNotifier) announce(tone floorproxy.Tone, text string) {
	if s := n.account.session; s != nil {
		if s.playTone(tone); text != "" {
			s.sendText(text)
		}
	}
}

// playNotice is Proxy.PlayTone. An alarm's text does not depend on its tone.
func (n floorNotifier) playNotice(tone floorproxy.Tone) {
	text := ""
	switch {
	case slices.Equal(tone, floorproxy.ToneNotLive):
		text = fmt.Sprintf("Your speech in %s is not going out live.", n.proxy.Group)
	case slices.Equal(tone, floorproxy.ToneNotStored):
		text = fmt.Sprintf("Your speech in %s is not stored in full.", cmp.Or(n.proxy.Group, "no group"))
	case slices.Equal(tone, floorproxy.ToneStored):
		text = fmt.Sprintf("Your speech in %s is stored now.", n.proxy.Group)
	}
	n.announce(tone, text)
}

func (n floorNotifier) reportEnd(tone floorproxy.Tone, reason client.Reason) {
	text := fmt.Sprintf("You are not heard in %s: %s.", n.proxy.Group, cmp.Or(reasonTexts[reason], string(reason)))
	if n.proxy.Group == "" {
		text = "You are not heard, because the gateway knows no group of yours."
	}
	if s := n.account.session; s != nil && s.uplink.proxy == n.proxy {
		s.uplink.refusal, s.uplink.refusedAt = text, time.Now()
	}
	n.announce(tone, text)
}

func (n floorNotifier) NotifyQueued(int, client.Priority) { n.announce(floorproxy.ToneQueued, "") }

func (n floorNotifier) NotifyGranted(client.Priority, time.Duration) {
	n.announce(floorproxy.ToneGranted, "")
}

// NotifyRefused continues an emergency in the group to which a late profile has moved it.
func (n floorNotifier) NotifyRefused(reason client.Reason) {
	s := n.account.session
	if s != nil && s.uplink.proxy == n.proxy && n.proxy.MovesEmergencyAfter(reason) &&
		s.findEmergencyAlarm(n.proxy.Group) != "" && s.handset.SelectEmergencyGroup() != n.proxy.Group {
		s.uplink.needsRequest = true // EventSelectionChanged moves the client.
		return
	}
	n.reportEnd(floorproxy.ToneRefused, reason)
}

// NotifyRevoked continues the speech after an outage. Otherwise the rest of the transmission is discarded.
func (n floorNotifier) NotifyRevoked(reason client.Reason) {
	isOutage := reason == client.ReasonLeaseExpired || reason == client.ReasonRestored
	if s := n.account.session; isOutage && s != nil && s.uplink.proxy == n.proxy {
		s.uplink.needsRequest = true
		n.proxy.ContinueSpeech()
	} else {
		n.reportEnd(floorproxy.ToneRevoked, reason)
	}
}

func (floorNotifier) NotifyFloor(client.Event) {}
