package operations_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

// failConcurrentUploads models a link on which concurrent bodies exceed the server's read timeout.
// The first upload waits for a second one.
func failConcurrentUploads(next http.Handler) http.Handler {
	var activeCount atomic.Int64
	hasOverlapped := make(chan struct{})
	reportOverlap := sync.OnceFunc(func() { close(hasOverlapped) })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			next.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		if activeCount.Add(1) > 1 {
			reportOverlap()
			response.Code = http.StatusBadRequest
		} else {
			select {
			case <-hasOverlapped:
				next.ServeHTTP(response, request)
			case <-request.Context().Done():
			}
		}
		activeCount.Add(-1)
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	})
}

func TestRestoreSendsOneRangeAtATimeAfterAFailedUpload(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	server := cluster.Servers()[0]
	changeGroups(t, server.Admin, directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")})
	saved := saveBackup(t, server.Admin)
	changeGroups(t, server.Admin, directory.GroupChange{Name: "north", Members: directory.NewMembers("bob")})
	serverURL, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(failConcurrentUploads(httputil.NewSingleHostReverseProxy(serverURL)))
	defer proxy.Close()
	operator, err := admin.NewClient(admin.ClientConfig{URLs: []string{proxy.URL}, Credentials: cluster.Operator})
	require.NoError(t, err)

	_, err = saved.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	require.Equal(t, []string{"north ann false 3"}, listMembers(t, server.Admin))
}
