package browser

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ringtalk/client"
)

// session is the handset that a gateway runs for one page. This file executes the page's
// commands, and report.go informs the page.
type session struct {
	page    *page
	handset *client.Handset
	admin   *adminProxy
	floors  floorSubscription
	// authenticated is closed when a server has first accepted the page's credentials.
	authenticated     chan struct{}
	markAuthenticated func()

	// selectionMutex makes the handset's selection and selectionRevision change together.
	selectionMutex    sync.Mutex
	selectionRevision int
	hasProfile        bool
}

func startSession(page *page, hello pageMessage) (*session, error) {
	credentials, err := client.ParseCredentials([]byte(hello.Credentials))
	if err != nil {
		return nil, err
	}
	loop, err := page.gateway.getLoop()
	if err != nil {
		return nil, err
	}
	config := page.gateway.config
	s := &session{
		page:          page,
		admin:         newAdminProxy(config.AdminHandler, page.remoteAddress, credentials),
		floors:        floorSubscription{page: page},
		authenticated: make(chan struct{}),
	}
	s.markAuthenticated = sync.OnceFunc(func() { close(s.authenticated) })
	var addresses []string
	for _, server := range sampleServers(config.ListServers()) {
		addresses = append(addresses, server.Address.String())
	}
	s.handset, err = loop.Connect(client.Config{
		Credentials:      credentials,
		Servers:          addresses,
		Site:             config.Site,
		Instance:         hello.Instance,
		ImmediatePlayout: true,
		Selection:        hello.Selection,
		Renewal:          &client.RenewalConfig{EnrollmentConfig: newEnrollmentConfig(s.admin.httpClient), Save: s.reportCredentials},
		OnEvent:          s.reportEvent,
		OnFrame:          s.reportFrame,
		Logger:           config.Logger,
	})
	return s, err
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
	case "call":
		s.admin.startCall(ctx, message.callFields, s.page.sendMessage)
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
		s.page.sendMessage(gatewayMessage{"type": "event", "event": eventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonOffline,
		}})
	}
}

func (s *session) transmitFrame(message []byte) error {
	frame, err := parseFrame(message)
	if err != nil {
		return err
	}
	capturedAt := client.Time(0).Add(time.Duration(frame.timeMillis) * time.Millisecond)
	err = s.handset.SendFrameCapturedAt(frame.group, frame.payload, client.Now().Sub(capturedAt))
	if errors.Is(err, client.ErrNotHolder) {
		return nil // The frame was in transit when the hold ended.
	}
	// After any other error the handset's sequence numbers would differ from the page's.
	return err
}
