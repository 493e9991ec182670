package browser

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
)

// authenticationTimeout bounds how long a page can hold a socket with credentials that no server accepts.
const authenticationTimeout = 10 * time.Second

// session is the handset that a gateway runs for one page. This file executes the page's
// commands, and report.go informs the page.
type session struct {
	page    *page
	loop    *pageLoop
	handset *client.Handset
	admin   *adminProxy
	calls   errgroup.Group
	replies unreadReplies
	// alarmUpdateMutex makes the removal and the write of an update's fragment one step.
	alarmUpdateMutex sync.Mutex
	// reception and partialMessage belong to the goroutine that reads.
	reception      client.Reception
	partialMessage []byte
	// renewalNotice is the latest one. It belongs to Gateway.sendRenewalNotices.
	renewalNotice renewalNotice
	// downloadID is that of the latest prepared download.
	downloadID string
	floors     floorSubscription
	audio      audioOutput
	user       userMonitor
	placement  placementState
	// pressInputs has the open presses by group. It belongs to the loop's goroutine.
	pressInputs map[string]*pressInput
	// authenticationTimer disconnects the page. It is stopped when a server first accepts the credentials.
	authenticationTimer *time.Timer
	// verifiedIdentity is nil until the credentials have proved to be of this overlay.
	verifiedIdentity                            atomic.Pointer[identity.Identity]
	isAuthenticated, isConnected, isAskedToMove atomic.Bool

	// nameLookupCount is the number of the page's calls that wait for a nameLookup.
	nameLookupCount atomic.Int32

	// selectionMutex makes the handset's selection and selectionRevision change together.
	selectionMutex    sync.Mutex
	selectionRevision int
	hasProfile        bool
}

var receptionsByMode = map[string]client.Reception{
	ModeStandby: client.ReceptionStandby, ModeListening: client.ReceptionAudio, ModePrimary: client.ReceptionFull,
}

func startSession(page *page, credentials *client.Credentials, hello pageMessage) (*session, error) {
	gateway := page.gateway
	loop, err := gateway.loops.acquireLoop()
	if err != nil {
		return nil, err
	}
	s := &session{
		page:        page,
		loop:        loop,
		admin:       &adminProxy{handler: gateway.config.AdminHandler, remoteAddress: page.remoteAddress},
		floors:      floorSubscription{page: page},
		user:        userMonitor{isStandby: true},
		pressInputs: map[string]*pressInput{},
		audio:       audioOutput{page: page, isStandby: true, encoded: &loop.encodedFrame},
		reception:   client.ReceptionStandby,
	}
	s.audio.keepaliveTimer = loop.NewTimer(func() { s.audio.Flush(client.Now()) })
	s.admin.credentials.Store(credentials)
	s.handset, err = loop.Connect(client.Config{
		Credentials:     credentials,
		Servers:         []string{loop.serverAddress},
		DisableFallback: true,
		Site:            gateway.config.Site,
		Instance:        hello.Instance,
		ReportsPlayout:  true,
		Selection:       hello.Selection,
		Reception:       s.reception,
		AlarmStore:      &client.MemoryAlarmStore{},
		OnEvent:         s.reportEvent,
		FrameSink:       &s.audio,
		Logger:          gateway.config.Logger,
	})
	if err != nil {
		gateway.loops.releaseLoop(loop)
		return nil, err
	}
	// Without a group, only the registration shows that a server accepts the credentials.
	if hello.Selection.Selected != "" || len(hello.Selection.Scanned) > 0 {
		s.handset.Post((*client.InlineHandset).PostponeRegistration)
	}
	s.placement.noteSelection(hello.Selection)
	s.applyOtherTabs(hello)
	s.applyOutput(hello)
	s.handset.DeferIncidents()
	if err := s.reportMissedBursts(hello.LastTokens); err != nil {
		page.disconnect(err)
	}
	return s, nil
}

// run serves the page until ctx ends, and releases the session.
func (s *session) run(ctx context.Context) {
	page, gateway := s.page, s.page.gateway
	s.authenticationTimer = time.AfterFunc(authenticationTimeout, func() {
		page.disconnect(fmt.Errorf("no server accepted the credentials within %s", authenticationTimeout))
	})
	s.countStandby(1)
	defer s.countStandby(-1)
	page.socket.SetInlineHandler(s.tryHandleInline)
	var callbacks sync.WaitGroup
	callbacks.Go(func() { page.disconnect(s.handset.Run(ctx)) })
	for ctx.Err() == nil {
		if err := page.receiveMessage(ctx, s); err != nil {
			page.disconnect(err)
		}
	}
	callbacks.Wait()
	s.authenticationTimer.Stop()
	_ = s.loop.Post(s.audio.keepaliveTimer.Stop) // A stopped loop has no timers.
	s.floors.close()
	s.cancelDownload()
	gateway.alarms.removeConsole(s)
	gateway.removeSession(s)
	gateway.loops.releaseLoop(s.loop)
}

// handleMessage executes one command. An error disconnects the page.
func (s *session) handleMessage(ctx context.Context, message pageMessage) error {
	switch message.Type {
	case "ping":
		s.answerPing(message.SentAt, message.pingFields)
		if s.applyOutput(message); s.page.isDelegationDue() {
			return s.page.requestDelegation()
		}
	case "mode":
		if s.applyOtherTabs(message); message.IsClosing {
			s.handset.ReportClosed()
		}
		return s.setMode(message.Mode, message.LastTokens, message.OpenRanges)
	case "selection":
		return s.setSelection(message.selectionFields)
	case "watch":
		return s.floors.request(message.Groups)
	case "press":
		s.openPress(message.pressFields)
	case "release":
		s.releasePress(message.pressFields)
	case "abandon":
		s.closePress(message.Group, s.handset.Abandon)
	case "delegation":
		return s.replaceCredentials(message.Delegation)
	case "renewed":
		return s.page.requestDelegation()
	case "watch_alarms":
		s.verifyIdentity()
		s.page.gateway.alarms.addConsole(s)
	case "alarm":
		s.resumeAlarm(message.Alarm)
	case "alarm_shown", "acknowledge_alarm":
		s.page.gateway.alarms.addAction(s, message)
	case "played":
		s.handset.ReportPlayed(message.Group, message.Token, message.FrameCount)
	case "confirm_end":
		s.confirmEnd(message.Group, message.Token)
	case "unheard":
		s.handset.ReportUnheard(message.Group, message.Token, message.Reason)
	case "upload":
		return s.handset.UploadBurst(client.Upload{
			Group: message.Group, Token: message.Token, Ticket: client.Ticket(message.Ticket),
			FirstSequence: message.NextSequence, Frames: message.Frames,
		})
	case "replayed":
		s.handset.ReportReplayedFrames(message.Group, message.Token, message.FrameCount)
	case "call", "renew", "list_recordings", "fetch_recording", "answer_order", "order_status":
		s.startCall(ctx, message)
	case "read_reply":
		s.sendReplyFragment(message.ID, message.FragmentSize)
	case "fragment":
		return s.receiveFragment(ctx, message)
	case "download":
		path, err := s.prepareDownload(ctx, message.Path)
		s.page.sendReply(message.ID, path, err)
	default:
		return fmt.Errorf("unexpected message type %q", message.Type)
	}
	return nil
}

func (s *session) answerPing(sentAt float64, ping pingFields) {
	s.page.sendPong(sentAt)
	if ping.IsLate && !s.page.gateway.load.isCongested.Load() && !s.page.socket.UsesDatagrams() {
		s.page.sendProbes()
	}
	wallClockOffset := convertToMillis(client.Now()) - time.Now().UnixMilli()
	s.page.linkDelay.Store(int64(ping.estimateLinkDelay(float64(wallClockOffset))))
}

func (s *session) setMode(mode string, lastTokens [][2]string, openRanges [][3]string) error {
	// Load makes audio late, and a second copy would add to the load. The page can still make this its primary.
	if mode == ModeListening && s.reception == client.ReceptionStandby && s.page.gateway.load.isCongested.Load() {
		return nil
	}
	reception, isKnown := receptionsByMode[mode]
	if !isKnown {
		return fmt.Errorf("unexpected mode %q", mode)
	}
	s.countStandby(-1)
	s.reception = reception
	s.countStandby(1)
	s.handset.Post(func(*client.InlineHandset) { s.audio.setStandby(mode == ModeStandby) })
	s.handset.SetReception(reception)
	s.changeUser(func(m *userMonitor) { m.isStandby = mode == ModeStandby })
	if mode != ModePrimary {
		return nil
	}
	return errors.Join(s.reportMissedBursts(lastTokens), s.reportOpenRanges(openRanges))
}

func (s *session) applyOtherTabs(message pageMessage) {
	if message.HasOtherTabs != nil {
		s.handset.SetHasOtherInstances(*message.HasOtherTabs)
	}
}

func (s *session) countStandby(change int64) {
	if s.reception != client.ReceptionFull {
		s.page.gateway.load.standbyCount.Add(change)
	}
}

// resumeAlarm passes on the page's own alarm. A refusal must not disconnect the page, which would
// repeat the message; the page shows that it had no effect.
func (s *session) resumeAlarm(resumed client.Alarm) {
	if err := s.handset.ResumeAlarm(resumed); err != nil {
		s.page.gateway.config.Logger.Warn("refused a page's alarm", "alarm", resumed.ID, "error", err)
	}
}

func (s *session) setSelection(fields selectionFields) error {
	s.selectionMutex.Lock()
	defer s.selectionMutex.Unlock()
	s.selectionRevision = fields.Revision
	s.placement.noteSelection(fields.Selection)
	// A selection above the limit applies nevertheless, and the page shows which groups are joined.
	if err := s.handset.SetSelection(fields.Selection); err != nil && !errors.Is(err, client.ErrTooManyGroups) {
		return err
	}
	s.reportProfileLocked()
	return nil
}
