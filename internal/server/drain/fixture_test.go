package drain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
)

type fixture struct {
	*sim.Cluster
	t *testing.T
}

func startFixture(t *testing.T) fixture {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 9, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	return fixture{cluster, t}
}

// callServer runs start on the first healthy server, and waits until it calls finish.
func (f fixture) callServer(start func(server *sim.Server, finish func())) {
	server, isDone := f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { start(server, func() { isDone = true }) })
	require.True(f.t, f.RunUntil(func() bool { return isDone }, time.Minute))
}
