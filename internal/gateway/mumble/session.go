package mumble

import (
	"crypto/rand"
	"fmt"
	"html"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
)

const (
	// gatewayName is that of the root channel, and of the user who sends texts and tones.
	gatewayName = "Ringtalk"
	// maxBitsPerSecond makes a client keep 20 ms packets, which are forwarded unchanged, up to its highest quality.
	maxBitsPerSecond = 128000
	// permissions are Mumble's flags for traverse, enter, speak and text message.
	permissions   = 0x2 | 0x4 | 0x8 | 0x200
	maxTextLength = 1000
	udpKeySize    = 16
	// celtVersion is that of CELT 0.7. It is not used, but a client warns about any other.
	celtVersion int32 = -0x7ffffff5

	welcomeText = "Turn on Force TCP in the app's settings. " + helpText
)

// session is the state of one client. Its methods require the account's mutex, and that it is the account's session.
type session struct {
	*account
	connection *connection
	view       view
	uplink     uplink
	downlink   downlink
	delivery   delivery
	replay     replay
	// scannedGroups has the group that an alarm has replaced as the selected one.
	scannedGroups []string
	// alarmTexts has the latest text about each alarm, by ID.
	alarmTexts            map[string]string
	isMuted, isDeafened   bool
	isOffline, hasRequest bool
	udpWarningAt          time.Time
}

func (s *session) start() {
	s.view, s.alarmTexts = newView(s.connection), map[string]string{}
	s.downlink.bursts = map[string]client.Event{}
	s.delivery.outputs, s.delivery.receivedAt = map[speechSource]*pendingOutput{}, time.Now()
	s.selection.Scanned = nil
	if err := s.handset.SetSelection(s.selection); err != nil {
		s.logger.Error("cannot join all groups", "error", err)
	}
	previous, sent, absence := s.talkGroup, s.sentTalkGroup, time.Since(s.endedAt)
	s.handset.ResumeTalk(previous, absence)
	s.endedAt, s.uplink.groupBeforeLogin = time.Time{}, previous
	s.reportUserState()
	s.history.reportGap(s.handset)
	// A client sends no voice, even inside TLS, until it has a key for UDP.
	s.connection.sendMessage(&protocol.CryptSetup{Key: generateKey(), ClientNonce: generateKey(), ServerNonce: generateKey()})
	s.connection.sendMessage(&protocol.CodecVersion{
		CeltAlpha: new(celtVersion), CeltBeta: new(int32(0)), PrefersAlpha: new(true), UsesOpus: new(true),
	})
	s.view.addRoot()
	s.updateChannels()
	s.connection.sendMessage(&protocol.ServerSync{
		User: new(ownUser), MaxBitsPerSecond: new(uint32(maxBitsPerSecond)), Permissions: new(uint64(permissions)),
		WelcomeHtml: new(formatPlainText(welcomeText)),
	})
	s.connection.sendMessage(&protocol.ServerConfig{
		AllowsHtml: new(true), MaxTextLength: new(uint32(maxTextLength)), MaxImageLength: new(uint32(maxTextLength)),
	})
	s.announceFirstChannel(previous, sent, absence)
	s.awaitDelivery(func() {
		s.uplink.groupBeforeLogin = ""
		s.saveTalkGroup()
	})
	s.announceConnection()
	s.announceAlarms(floorproxy.NeedsRepetition)
}

func generateKey() []byte { return []byte(rand.Text()[:udpKeySize]) }

// end leaves the handset with only the groups of its queued speech.
func (s *session) end(cause error) {
	s.endTransmission()
	s.endDelivery()
	s.handset.SetUserState(client.UserOffline)
	s.history.endedAt, s.endedAt = time.Now(), time.Now()
	_ = s.handset.SetSelection(idleSelection) // It fails only after the handset has.
	s.proxies.UpdateScannedGroups(nil)
	if cause != nil {
		s.connection.sendMessage(&protocol.UserRemove{
			User: new(ownUser), Actor: new(gatewayUser), Reason: new(formatPlainText(cause.Error())),
		})
	}
	s.connection.closeAfterFlush()
}

// update is account.update for an operation that must not follow the end of the session.
func (s *session) update(operation func()) {
	s.account.update(func() {
		if s.session == s {
			operation()
		}
	})
}

func (s *session) needsTick() bool {
	return s.uplink.isTransmitting || len(s.downlink.toneFrames)+len(s.downlink.queue) > 0
}

func (s *session) tick() {
	s.expireTransmission()
	s.sendToneFrame()
	s.sendDueSpeech(time.Now())
}

func (s *session) handleMessage(message any) {
	switch message := message.(type) {
	case protocol.Datagram:
		s.handleDatagram(message)
	case *protocol.TextMessage:
		s.assignHeldSpeech(false)
		s.handleCommand(message.GetHtml())
	case *protocol.UserState:
		if message.User == nil || message.GetUser() == ownUser {
			s.handleUserState(message)
		}
	case *protocol.PermissionQuery:
		s.connection.sendMessage(&protocol.PermissionQuery{Channel: message.Channel, Permissions: new(uint32(permissions))})
	case error:
		s.sendText(fmt.Sprintf("The gateway ignored your app: %s.", message))
	}
}

// handleUserState confirms muting, in which a deafened user is also muted, as in Mumble.
func (s *session) handleUserState(state *protocol.UserState) {
	if state.Channel != nil {
		s.assignHeldSpeech(false)
		s.selectChannel(state.GetChannel())
	}
	if state.IsDeafened != nil {
		s.isDeafened = state.GetIsDeafened()
		s.isMuted = s.isMuted || s.isDeafened
	}
	if state.IsMuted != nil && !state.GetIsDeafened() {
		s.isMuted = state.GetIsMuted()
		s.isDeafened = s.isDeafened && s.isMuted
	}
	if state.IsDeafened == nil && state.IsMuted == nil {
		return
	}
	s.reportUserState()
	s.connection.sendMessage(&protocol.UserState{User: new(ownUser), IsMuted: &s.isMuted, IsDeafened: &s.isDeafened})
}

func (s *session) handleEvent(event client.Event) {
	switch event.Type {
	case client.EventProfileChanged, client.EventSelectionChanged:
		s.updateChannels()
		if s.proxies.UpdateScannedGroups(s.scannedGroups); event.Type == client.EventProfileChanged {
			s.awaitDelivery(s.followIncidents)
		}
	case client.EventLeft:
		delete(s.downlink.bursts, event.Group)
	case client.EventConnected, client.EventDisconnected:
		s.announceConnection()
	case client.EventAlarmChanged:
		s.announceAlarm(*event.Alarm)
	case client.EventAlarmStoreFailed:
		s.logger.Error("alarms may not survive a restart", "error", event.Err)
	case client.EventBurstStarted:
		s.downlink.bursts[event.Group] = event
		s.view.prepareSpeaker(getTalkerName(event, event.Group), event.Group)
	case client.EventBurstEnded, client.EventReplayEnded:
		s.endBurst(event)
	}
}

func (s *session) announceConnection() {
	isOffline := !s.isConnected
	if isOffline && !s.isOffline {
		s.refuseAction("The gateway reaches no server. Alarms wait for one, and you hear nothing.")
	} else if !isOffline && s.isOffline {
		s.playTone(floorproxy.ToneReturned)
		s.sendText("The gateway reaches a server again.")
	}
	s.isOffline = isOffline
}

// formatPlainText keeps names and reasons from being taken as markup.
func formatPlainText(text string) string { return html.EscapeString(text) }

func (s *session) sendText(text string) {
	s.connection.sendMessage(&protocol.TextMessage{
		Actor: new(gatewayUser), Recipients: []uint32{ownUser}, Html: new(formatPlainText(text)),
	})
}
