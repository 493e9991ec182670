package browser

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/client"
)

// session is the handset that a gateway runs for one page. This file executes the page's
// commands, and report.go informs the page.
type session struct {
	page    *page
	handset *client.Handset
	admin   *adminProxy
	calls   errgroup.Group
	// downloadID is that of the latest prepared download.
	downloadID string
	floors     floorSubscription
	// authenticated is closed when a server has first accepted the page's credentials.
	authenticated     chan struct{}
	markAuthenticated func()

	// selectionMutex makes the handset's selection and selectionRevision change together.
	selectionMutex    sync.Mutex
	selectionRevision int
	hasProfile        bool
}

func startSession(page *page, credentials *client.Credentials, hello pageMessage) (*session, error) {
	loop, err := page.gateway.getLoop()
	if err != nil {
		return nil, err
	}
	config := page.gateway.config
	s := &session{
		page:          page,
		admin:         &adminProxy{handler: config.AdminHandler, remoteAddress: page.remoteAddress},
		floors:        floorSubscription{page: page},
		authenticated: make(chan struct{}),
	}
	s.admin.credentials.Store(credentials)
	s.calls.SetLimit(maxConcurrentCalls)
	s.markAuthenticated = sync.OnceFunc(func() {
		page.socket.SetReadLimit(maxAuthenticatedMessageSize)
		close(s.authenticated)
	})
	var addresses []string
	for _, server := range sampleServers(config.ListServers()) {
		addresses = append(addresses, server.Address.String())
	}
	s.handset, err = loop.Connect(client.Config{
		Credentials:      credentials,
		Servers:          addresses,
		DisableFallback:  true,
		Site:             config.Site,
		Instance:         hello.Instance,
		ImmediatePlayout: true,
		Selection:        hello.Selection,
		OnEvent:          s.reportEvent,
		OnFrame:          s.reportFrame,
		Logger:           config.Logger,
	})
	if err != nil {
		return nil, err
	}
	if err := s.reportMissedBursts(hello.LastTokens); err != nil {
		s.handset.Close()
		return nil, err
	}
	return s, nil
}

// handleMessage executes one command. An error disconnects the page.
func (s *session) handleMessage(ctx context.Context, message pageMessage) error {
	switch message.Type {
	case "ping":
		s.page.sendPong(message.SentAt)
	case "selection":
		return s.setSelection(message.selectionFields)
	case "watch":
		return s.floors.request(message.Groups)
	case "press":
		s.openPress(message.pressFields)
	case "release":
		s.handset.Release(message.Group)
	case "abandon":
		s.handset.Abandon(message.Group)
	case "delegation":
		return s.replaceCredentials(message.Delegation)
	case "watch_alarms":
		return s.handset.WatchAlarms()
	case "alarm", "alarm_shown", "acknowledge_alarm":
		s.handleAlarmMessage(message.Type, message.Alarm)
	case "unheard":
		s.handset.ReportUnheard(message.Group, message.Token, message.Reason)
	case "upload":
		return s.handset.UploadFrames(message.Group, message.Token, message.NextSequence, message.Frames)
	case "replayed":
		s.handset.ReportReplayed(message.Group, message.Token)
	case "call", "renew", "list_recordings", "fetch_recording":
		s.startCall(ctx, message.ID, func(ctx context.Context) (any, error) { return s.executeCall(ctx, message) })
	case "download":
		path, err := s.prepareDownload(ctx, message.Path)
		s.page.sendReply(message.ID, path, err)
	default:
		return fmt.Errorf("unexpected message type %q", message.Type)
	}
	return nil
}

func (s *session) setSelection(fields selectionFields) error {
	s.selectionMutex.Lock()
	defer s.selectionMutex.Unlock()
	s.selectionRevision = fields.Revision
	if err := s.handset.SetSelection(fields.Selection); err != nil {
		return err
	}
	s.reportProfileLocked()
	return nil
}

// openPress uses Resume for new presses too. The page numbers them, so it can move a press even if
// this gateway fails before it answers.
func (s *session) openPress(press pressFields) {
	s.handset.Abandon(press.Group)
	if err := s.handset.Resume(press.Group, press.Request, press.Priority, press.NextSequence); err != nil {
		s.page.sendMessage(gatewayMessage{"type": "event", "event": EventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonOffline,
		}})
	}
}

func (s *session) transmitFrame(message []byte) error {
	frame, err := ParseFrame(message)
	if err != nil {
		return err
	}
	capturedAt := client.Time(0).Add(time.Duration(frame.TimeMillis) * time.Millisecond)
	err = s.handset.SendFrameCapturedAt(frame.Group, frame.Payload, client.Now().Sub(capturedAt))
	if errors.Is(err, client.ErrNotHolder) {
		return nil // The frame was in transit when the hold ended.
	}
	// After any other error the handset's sequence numbers would differ from the page's.
	return err
}
