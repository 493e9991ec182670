package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

const (
	// localAdminURL is never resolved: localTransport passes each request to the local handler.
	localAdminURL = "http://localhost"
	// maxConcurrentCalls lets a console poll all its groups and the ring at once.
	maxConcurrentCalls = 2 * client.MaxScannedGroups
	callTimeout        = 30 * time.Second
)

// localTransport is an http.RoundTripper that calls a handler in this process.
type localTransport struct {
	handler       http.Handler
	remoteAddress string
}

func newLocalClient(handler http.Handler, remoteAddress string) *http.Client {
	return &http.Client{Transport: localTransport{handler, remoteAddress}, Timeout: callTimeout}
}

func (t localTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.RemoteAddr, request.RequestURI = t.remoteAddress, request.URL.RequestURI()
	if request.Body == nil {
		request.Body = http.NoBody
	}
	defer request.Body.Close()
	recorder := httptest.NewRecorder()
	t.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// adminProxy makes a page's admin API calls with the page's own credentials, so it adds no
// authority: the admin API checks the role and records the actor.
type adminProxy struct {
	httpClient  *http.Client
	credentials atomic.Pointer[client.Credentials]
	calls       errgroup.Group
}

func newAdminProxy(handler http.Handler, remoteAddress string, credentials *client.Credentials) *adminProxy {
	proxy := &adminProxy{httpClient: newLocalClient(handler, remoteAddress)}
	proxy.credentials.Store(credentials)
	proxy.calls.SetLimit(maxConcurrentCalls)
	return proxy
}

// startCall returns at once, and passes exactly one reply to sendReply.
func (a *adminProxy) startCall(ctx context.Context, call callFields, sendReply func(gatewayMessage)) {
	reply := gatewayMessage{"type": "reply", "id": call.ID}
	hasStarted := a.calls.TryGo(func() error {
		body, err := a.executeCall(ctx, call)
		reply["body"] = body
		if err != nil {
			reply["error"] = err.Error()
		}
		sendReply(reply)
		return nil
	})
	if !hasStarted {
		reply["error"] = fmt.Sprintf("the page already has %d calls in progress", maxConcurrentCalls)
		sendReply(reply)
	}
}

func (a *adminProxy) executeCall(ctx context.Context, call callFields) (json.RawMessage, error) {
	if !strings.HasPrefix(call.Path, "/v1/") {
		return nil, fmt.Errorf("path %q does not start with /v1/", call.Path)
	}
	caller, err := httpapi.NewCaller(httpapi.CallerConfig{
		URLs: []string{localAdminURL}, HTTPClient: a.httpClient,
		Credentials: (*identity.Credentials)(a.credentials.Load()),
	})
	if err != nil {
		return nil, err
	}
	var input any
	if call.Body != nil {
		input = call.Body
	}
	var output json.RawMessage
	err = caller.Call(ctx, call.Method, call.Path, input, &output)
	return output, err
}
