package browser

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/httpapi"
)

const (
	maxConcurrentCalls = 64
	callTimeout        = 30 * time.Second
	downloadPath       = "/browser/download/"
	// maxAnswerAgeMillis keeps a page's wrong clock from overflowing a time.Duration.
	maxAnswerAgeMillis = 365 * 24 * 3600 * 1000
	// maxPongDelay is below the 3 s after which a page abandons its connection.
	maxPongDelay = 2 * time.Second
)

// startCall returns at once, and sends the page exactly one reply with the result of call.
func (s *session) startCall(ctx context.Context, call pageMessage) {
	if lookUp := s.prepareNameLookup(call); lookUp != nil && call.Type == "call" {
		s.handset.Post(lookUp)
		return
	}
	hasStarted := s.calls.TryGo(func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		body, err := s.executeCall(ctx, call)
		if err == nil {
			err = s.sendCallResult(call, body)
		}
		if err != nil {
			s.page.sendReply(call.ID, nil, err)
		}
		return nil
	})
	if !hasStarted {
		s.page.sendReply(call.ID, nil, fmt.Errorf("the page already has %d calls in progress", maxConcurrentCalls))
	}
}

func (s *session) executeCall(ctx context.Context, call pageMessage) (any, error) {
	switch call.Type {
	case "list_recordings":
		return s.listRecordings(ctx, call.Group, call.Token)
	case "fetch_recording":
		return s.fetchRecording(ctx, call.Group, call.Token)
	case "order_status":
		status, err := s.handset.FetchOrderStatus(ctx, call.Group, call.Token)
		return status, explainRecordingError(err)
	case "answer_order":
		return nil, explainRecordingError(s.handset.AnswerOrder(ctx, client.OrderAnswer{
			Group: call.Group, Token: call.Token, ReadBackToken: call.ReadBackToken,
			Age: time.Duration(min(max(call.Age, 0), maxAnswerAgeMillis)) * time.Millisecond,
		}))
	case "renew":
		return s.admin.callAPI(ctx, http.MethodPost, httpapi.RenewalPath, call.BearerToken, []byte(call.Content))
	}
	if call.Path == startCallPath {
		return s.startPrivateCall(ctx, call.Body)
	}
	if call.Path == messageTicketPath {
		return s.fetchMessageTicket(ctx, call.Body)
	}
	// After an outage, TCP delivers a change that the page has abandoned, and the page's close frame only later.
	if call.Method != http.MethodGet {
		if err := s.page.confirmPresence(ctx); err != nil {
			return nil, fmt.Errorf("%s %s was not executed, because the page did not answer a ping: %w", call.Method, call.Path, err)
		}
	}
	return s.admin.callAPI(ctx, call.Method, call.Path, "", call.Body)
}

// confirmPresence pings until a pong is timely. TCP may have delayed any other one ahead of the close frame.
func (p *page) confirmPresence(ctx context.Context) error {
	for {
		sentAt := client.Now()
		if err := p.socket.Ping(ctx); err != nil || client.Now().Sub(sentAt) <= maxPongDelay {
			return err
		}
	}
}

func (p *page) sendReply(id int, body any, err error) {
	if err != nil {
		p.sendMessage(gatewayMessage{"type": "reply", "id": id, "error": err.Error(), "status": httpapi.GetStatus(err)})
		return
	}
	p.sendMessage(gatewayMessage{"type": "reply", "id": id, "body": body})
}

// prepareDownload returns a single-use URL path that streams the admin API's response for path,
// since a browser's download cannot carry a bearer token. It cancels the page's previous one.
func (s *session) prepareDownload(ctx context.Context, path string) (string, error) {
	request, err := s.admin.newRequest(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return "", err
	}
	s.cancelDownload()
	s.downloadID = rand.Text()
	s.page.gateway.downloads.Store(s.downloadID, request)
	return downloadPath + s.downloadID, nil
}

func (s *session) cancelDownload() { s.page.gateway.downloads.Delete(s.downloadID) }

func (g *Gateway) serveDownload(w http.ResponseWriter, r *http.Request) {
	request, isPrepared := g.downloads.LoadAndDelete(r.PathValue("id"))
	if !isPrepared {
		http.Error(w, "This download link works only once. Start the download again in the console.", http.StatusNotFound)
		return
	}
	g.config.AdminHandler.ServeHTTP(w, request.(*http.Request).WithContext(r.Context()))
}
