package browser

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

// tokenLifetime bounds the time between a page's "download" and the browser's request for it.
const tokenLifetime = time.Minute

// adminProxy makes a page's admin API calls with the page's own credentials, so it adds no
// authority: the admin API checks the role and records the actor.
type adminProxy struct {
	handler       http.Handler
	remoteAddress string
	credentials   atomic.Pointer[client.Credentials]
}

// newRequest returns a request for the local handler. An empty bearerToken stands for the page's delegation.
func (a *adminProxy) newRequest(
	ctx context.Context, method, path, bearerToken string, body []byte,
) (*http.Request, error) {
	if !strings.HasPrefix(path, "/v1/") {
		return nil, fmt.Errorf("path %q does not start with /v1/", path)
	}
	request, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if bearerToken == "" {
		bearerToken = httpapi.IssueToken((*identity.Credentials)(a.credentials.Load()), time.Now().Add(tokenLifetime))
	}
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	request.RemoteAddr, request.RequestURI = a.remoteAddress, path
	return request, nil
}

// callAPI returns the JSON response, or an *httpapi.Error.
func (a *adminProxy) callAPI(
	ctx context.Context, method, path, bearerToken string, body []byte,
) (json.RawMessage, error) {
	request, err := a.newRequest(ctx, method, path, bearerToken, body)
	if err != nil {
		return nil, err
	}
	response := httptest.NewRecorder()
	a.handler.ServeHTTP(response, request)
	if response.Code == http.StatusOK && json.Valid(response.Body.Bytes()) {
		return response.Body.Bytes(), nil
	}
	failure := httpapi.NewError(response.Code, "%s %s: status %d without a JSON body", method, path, response.Code)
	_ = json.Unmarshal(response.Body.Bytes(), failure) // The message above stands for any other body.
	return nil, failure
}
