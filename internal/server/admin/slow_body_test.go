package admin

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
)

type pipeRecorder struct {
	*httptest.ResponseRecorder
	body net.Conn
}

func (r pipeRecorder) SetReadDeadline(deadline time.Time) error {
	return r.body.SetReadDeadline(deadline)
}

func TestSlowBodyFailsOnlyIfItStallsOrItsCallerIsRevoked(t *testing.T) {
	const bodySize, writeSize = 3_000_000, 1000
	for name, test := range map[string]struct {
		writeInterval  time.Duration
		isRevoked      bool
		expectedStatus int
		maxDuration    time.Duration
	}{
		"100 kbit per second": {80 * time.Millisecond, false, http.StatusOK, 241 * time.Second},
		"1 kbit per second":   {8 * time.Second, false, http.StatusBadRequest, bodyTimeout},
		"revoked caller":      {80 * time.Millisecond, true, http.StatusForbidden, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 4})
			require.NoError(t, err)
			server, caller := cluster.Servers[0], cluster.AddHandset(sim.HandsetConfig{Name: "caller"})
			if test.isRevoked {
				server.Call(func() {
					changes := []directory.HandsetChange{{Name: caller.Name(), Mode: directory.ModeRevoke}}
					server.Node.Directory.ChangeHandsets("operator", changes, func([]directory.Outcome) {})
				})
				cluster.RunFor(5 * time.Second)
			}
			synctest.Test(t, func(t *testing.T) {
				h := NewHandler(Config{
					Directory: server.Node.Directory, Node: server.Node, Logger: slog.New(slog.DiscardHandler),
					Post: func(work func()) error { server.Call(work); return nil },
				})
				h.addEndpoint("PUT /body", func(r *request) (any, error) {
					r.caller = caller.Credentials.Identity
					return h.adminLimit.admit(r, func(r *request) (any, error) {
						assert.Len(t, r.body, bodySize)
						return noContent{}, r.Context().Err()
					})
				})
				sender, receiver := net.Pipe()
				go func() {
					defer sender.Close()
					for range bodySize / writeSize {
						if _, err := sender.Write(make([]byte, writeSize)); err != nil {
							return
						}
						time.Sleep(test.writeInterval)
					}
				}()
				response, startedAt := pipeRecorder{httptest.NewRecorder(), receiver}, time.Now()
				h.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/body", receiver))
				assert.Equal(t, test.expectedStatus, response.Code, response.Body)
				assert.LessOrEqual(t, time.Since(startedAt), test.maxDuration)
				require.NoError(t, receiver.Close())
				time.Sleep(test.writeInterval) // The sender ends at its next write.
			})
		})
	}
}
