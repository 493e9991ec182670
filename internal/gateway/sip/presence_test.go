package sip

import (
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/presence"
)

func (n *network) waitForPresence(t *testing.T, expected presence.State) {
	t.Helper()
	require.Eventually(t, func() bool {
		group, _ := n.cluster.Servers()[0].Admin.ShowGroup(t.Context(), testGroup)
		for _, member := range group.Presence {
			if member.Handset == testUser {
				return member.State == expected
			}
		}
		return false
	}, testTimeout, 50*time.Millisecond, "expected %s", expected)
}

func TestPresenceFollowsTheCall(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	network.waitForPresence(t, presence.Listening)
	offer := strings.Replace(console.buildOffer(), "m=application", "a=sendonly\r\nm=application", 1)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, offer).StatusCode)
	network.waitForPresence(t, presence.SoundOff)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, console.buildOffer()).StatusCode)
	network.waitForPresence(t, presence.Listening)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.waitForPresence(t, presence.Offline)
}
