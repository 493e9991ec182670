package admin_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/testing/knownissue"
)

func TestSecondAttemptWithoutACompletionRecordUndoesNothing(t *testing.T) {
	second := repeatIncidentDuringOutage(t, true)
	knownissue.ExpectFailure(t, "operator-66", func(t knownissue.T) { assert.True(t, second.IsClosed) })
}

func TestRequestThatAProxyForwardsAfterItsClientHasLeftUndoesNothing(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 1})
	f.changeHandset(directory.HandsetChange{Name: "truck"})
	token := httpapi.IssueToken((*identity.Credentials)(f.enrollHandset("chief", "operator")), time.Now().Add(time.Hour))
	buffered := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		forwarded, err := http.NewRequestWithContext(t.Context(), request.Method, f.cluster.ListURLs()[0]+request.URL.Path, bytes.NewReader(body))
		assert.NoError(t, err)
		forwarded.Header = request.Header.Clone()
		buffered <- forwarded
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	sendRequest := func(request *http.Request) {
		response, err := proxy.Client().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, proxy.URL+"/v1/handsets/truck", strings.NewReader(`{"role": "operator"}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	sendRequest(request)
	f.changeHandset(directory.HandsetChange{Mode: directory.ModeUpdate, Name: "truck", Role: "dispatcher"})
	sendRequest(<-buffered)
	truck, err := f.GetHandset(t.Context(), "truck")
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "operator-62", func(t knownissue.T) { assert.Equal(t, "dispatcher", truck.Role) })
}
