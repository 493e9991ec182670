package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestPageIsSteeredOnlyAfterItHasKeptItsGroup(t *testing.T) {
	var state steeringState
	start := time.Now()
	state.noteSelection(start, client.Selection{Selected: "north"}, false)
	changedAt := start.Add(steeringDelay / 2)
	state.noteSelection(changedAt, client.Selection{Selected: "south"}, false)
	require.Empty(t, state.takeDueGroup(start.Add(steeringDelay), false))

	dueAt := changedAt.Add(steeringDelay)
	state.noteSelection(dueAt, client.Selection{Selected: "south", Scanned: []string{"west"}}, false)
	require.Empty(t, state.takeDueGroup(dueAt, true), "a standby waits for the primary")
	require.Equal(t, "south", state.takeDueGroup(dueAt, false))
	require.Empty(t, state.takeDueGroup(dueAt.Add(movedSteeringDelay/2), false))
}

func TestPageThatHasMovedIsNotSentBackAtOnce(t *testing.T) {
	var state steeringState
	start := time.Now()
	state.noteSelection(start, client.Selection{Selected: "north"}, true)
	require.Empty(t, state.takeDueGroup(start.Add(movedSteeringDelay/2), false))
	require.Equal(t, "north", state.takeDueGroup(start.Add(movedSteeringDelay), false))
}

func TestSteeredPageGetsOneTargetPerSiteAfterItsOwnGateway(t *testing.T) {
	var servers []Server
	for index := range 30 {
		servers = append(servers, Server{Name: fmt.Sprint(index), Site: fmt.Sprint(index % 3)})
	}
	gateway := New(Config{})
	gateway.servers.Store(&servers)
	var state steeringState
	state.setTargets([]Server{servers[25], servers[26], servers[27], servers[28]}, "0")
	listed := gateway.sampleServers(state.getTargets())
	require.Len(t, listed, maxListedServers)
	require.Equal(t, []Server{servers[0], servers[27]}, listed[:2])
	require.ElementsMatch(t, []string{"1", "2"}, []string{listed[2].Site, listed[3].Site})
	require.Subset(t, servers[25:29], listed[1:4])
	require.NotContains(t, listed[2:], servers[27])
}
