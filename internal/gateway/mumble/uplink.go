package mumble

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pion/opus"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
)

// transmissionTimeout ends a transmission whose last packet does not arrive. Later packets start a further burst.
const transmissionTimeout = time.Second

// uplink is the client's transmission, which lasts from its first voice packet to the one marked as last.
type uplink struct {
	isTransmitting bool
	// receivedAt is zero before the session's first voice packet.
	receivedAt time.Time
	// proxy is nil unless the floor is requested for the transmission.
	proxy      *floorproxy.Proxy
	packetizer audio.Packetizer
	// needsRequest means that the speech continues in a further burst.
	needsRequest bool
}

func (s *session) handleDatagram(datagram protocol.Datagram) {
	if datagram.IsPing() {
		return
	}
	u := &s.uplink
	voice, err := datagram.ParseVoice(false)
	isStart := !u.isTransmitting && (len(voice.Opus) > 0 || !voice.IsLast)
	u.isTransmitting, u.receivedAt = true, time.Now()
	switch {
	case err == nil && voice.Target == 0:
		if isStart || u.needsRequest {
			s.requestFloor()
		}
		if u.proxy != nil && u.proxy.IsCapturing() && len(voice.Opus) > 0 && u.packetizer.PushOpus(voice.Opus) == 0 {
			u.proxy.HandleInvalidAudio(1)
		}
	case isStart || u.proxy != nil: // A whisper must never reach the group.
		s.releaseFloor()
		s.refuseAction("Nobody hears you. The gateway takes only Opus, and no whisper or loopback test.")
	}
	if voice.IsLast {
		s.endTransmission()
	}
}

// requestFloor requests an emergency while the account has an unacknowledged alarm in the client's group.
func (s *session) requestFloor() {
	s.releaseFloor()
	group, priority := s.view.ownGroup, client.PriorityNormal
	if group == "" {
		s.refuseAction("Nobody hears you. " + s.describeChannel())
		return
	}
	if slices.ContainsFunc(s.handset.OwnAlarms(), func(own client.Alarm) bool {
		return own.Group == group && !own.IsWithdrawn && own.State != client.AlarmAcknowledged
	}) {
		priority = client.PriorityEmergency
	}
	u := &s.uplink
	u.proxy = s.proxies.GetProxy(group)
	u.packetizer = audio.Packetizer{Bandwidth: opus.BandwidthWideband, HandleFrame: u.proxy.HandleFrame}
	u.proxy.RequestFloor(priority)
}

func (s *session) releaseFloor() {
	u := &s.uplink
	if released := u.proxy; released != nil {
		u.packetizer.Flush()
		u.proxy = nil
		released.ReleaseFloor()
	}
	u.needsRequest = false
}

func (s *session) endTransmission() {
	s.releaseFloor()
	s.uplink.isTransmitting = false
}

func (s *session) expireTransmission() {
	if s.uplink.isTransmitting && time.Since(s.uplink.receivedAt) >= transmissionTimeout {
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
	client.ReasonRevoked:     "a dispatcher has revoked the floor",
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
		text = fmt.Sprintf("Your speech in %s is not stored in full.", n.proxy.Group)
	case slices.Equal(tone, floorproxy.ToneStored):
		text = fmt.Sprintf("Your speech in %s is stored now.", n.proxy.Group)
	}
	n.announce(tone, text)
}

func (n floorNotifier) reportEnd(tone floorproxy.Tone, reason client.Reason) {
	n.announce(tone, fmt.Sprintf("You are not heard in %s: %s.", n.proxy.Group, cmp.Or(reasonTexts[reason], string(reason))))
}

func (n floorNotifier) NotifyQueued(int, client.Priority) { n.announce(floorproxy.ToneQueued, "") }

func (n floorNotifier) NotifyGranted(client.Priority, time.Duration) {
	n.announce(floorproxy.ToneGranted, "")
}

func (n floorNotifier) NotifyRefused(reason client.Reason) {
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
