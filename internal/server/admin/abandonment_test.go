package admin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/deployment/localcluster"
)

func TestDrainIsAuditedAlthoughItsClientHasDisconnected(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 1})
	server := f.cluster.Servers()[0]
	// A drain begins 700 ms after its request. One that is abandoned before its start has no effect.
	for timeout, state := 300*time.Millisecond, "active"; state == "active"; timeout *= 2 {
		require.Less(t, timeout, time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_ = f.Call(ctx, http.MethodPut, "/v1/servers/"+server.Name+"/drain", nil, nil)
		cancel()
		time.Sleep(time.Second)
		status, err := f.GetServerStatus(t.Context(), server.Name)
		require.NoError(t, err)
		state = status.State
	}
	f.waitUntil("the drain's audit entry", func() (isAudited bool) {
		_ = f.VisitAudit(t.Context(), audit.Filter{Target: server.Name}, func(entries []audit.Entry) error {
			isAudited = len(entries) > 0 && entries[0].Action == "server.drain"
			return nil
		})
		return isAudited
	})
}
