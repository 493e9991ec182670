package browser

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/wsconn"
)

func TestPageIsPlacedByTheGroupInWhichItsUserWorks(t *testing.T) {
	incidents := []client.Incident{{Group: "fire", Previous: "north"}, {Group: "flood", Previous: "fire"}}
	for expected, selection := range map[string]client.Selection{
		"":      {Selected: "fire", Incidents: []client.Incident{{Group: "fire"}}},
		"north": {Selected: "flood", Incidents: incidents, Scanned: []string{"west"}},
		"south": {Selected: "south", Incidents: incidents, Scanned: []string{"west"}},
		"west":  {Scanned: []string{"west", "south"}},
	} {
		require.Equal(t, expected, selectPlacementGroup(selection))
	}
}

func TestGatewayThatShedsOrStallsRefusesOnlyPagesThatCanTryOthers(t *testing.T) {
	gateway := New(Config{Port: &eventloop.Port{}, Acceptor: wsconn.NewAcceptor(100)})
	isRefused := func(query string) bool {
		response := httptest.NewRecorder()
		gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/browser/socket"+query, nil))
		return response.Code == http.StatusServiceUnavailable
	}
	for _, condition := range []*atomic.Bool{&gateway.load.isShedding, &gateway.load.stalls.isStalling} {
		require.False(t, isRefused("?placed"))
		condition.Store(true)
		require.True(t, isRefused("?placed"))
		require.Equal(t, condition == &gateway.load.isShedding, isRefused("?spare&placed"))
		require.False(t, isRefused(""))
		condition.Store(false)
	}
}
