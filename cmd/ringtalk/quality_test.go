package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
)

func TestStatusMetricsAndHandsetShowReportedQuality(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "handset add alice")
	s.runCommand(0, "group create north alice")
	credentials, err := s.cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	events := make(chan client.Event, 1000)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: s.cluster.ListAddressStrings(), Site: "undefined-site",
		OnEvent: func(event client.Event) { events <- event },
	})
	require.NoError(t, err)
	t.Cleanup(handset.Close)
	go func() { _ = handset.Run(t.Context()) }()
	s.waitUntil("registration", func() bool { return len(handset.Profile().Groups) > 0 })
	require.NoError(t, handset.Join("north"))
	_, err = handset.Press("north", client.PriorityNormal)
	require.NoError(t, err)
	s.waitUntil("grant", func() bool { return len(events) > 0 && (<-events).Type == client.EventGranted })
	handset.Close()

	s.waitUntil("report", func() bool { return strings.Contains(s.runCommand(0, "status"), "Reported by handsets") })
	assert.Regexp(t, `\(none\) +0 +- +0 +(<=|>)\d+ ms`, s.runCommand(0, "status"))
	assert.Regexp(t, `server-\d +127\.0\.0\.1:\d+ +udp +\d+ \(`, s.runCommand(0, "handset show alice"))
	var metrics strings.Builder
	for _, url := range s.cluster.ListURLs() {
		response, err := http.Get(url + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&metrics, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	assert.Contains(t, metrics.String(), `ringtalk_handset_press_to_grant_seconds_count{handset_site="(none)"} 1`)
	assert.NotContains(t, metrics.String(), "undefined-site")
}
