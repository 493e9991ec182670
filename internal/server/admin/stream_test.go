package admin

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
)

func TestStreamEndsOnlyIfItsCallerIsRevoked(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 4})
		require.NoError(t, err)
		server, caller := cluster.Servers[0], cluster.AddHandset(sim.HandsetConfig{Name: "caller"})
		if isRevoked {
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
			original := httptest.NewRequest(http.MethodGet, "/", nil)
			r := &request{Request: original, original: original, handler: h, writer: httptest.NewRecorder(), caller: caller.Credentials.Identity}
			err := r.streamWhileAuthorized(func(output io.Writer) error {
				time.Sleep(5 * time.Second)
				_, err := output.Write([]byte("audio"))
				return err
			})
			if isRevoked {
				assert.ErrorIs(t, err, identity.ErrRevoked)
			} else {
				assert.NoError(t, err)
			}
		})
	}
}
