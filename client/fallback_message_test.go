package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestMessageForTheFallbackGroupGoesToTheSelectedGroupAfterTheCut(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker"))
	servers := cluster.Servers()
	talker := connectHandset(t.Context(), t, cluster, "talker", client.Config{Site: servers[0].Site})
	talker.waitForEvent(t, client.EventJoined)
	require.NoError(t, talker.SelectGroup(testGroup))
	for _, server := range servers[1:] {
		server.Kill()
	}
	fallbackGroup := wire.FormatServerFallbackGroup(servers[0].Name)
	isInFallback := func() bool { return talker.Selection().GetTalkGroup() == fallbackGroup }
	require.Eventually(t, isInFallback, eventTimeout, 10*time.Millisecond)
	servers[0].Kill()

	_, err := talker.StartVoiceMessage(fallbackGroup, client.PriorityNormal)
	require.NoError(t, err)
	require.NoError(t, talker.AddVoiceMessageFrame([]byte("line down")))
	talker.FinishVoiceMessage()
	require.Eventually(t, func() bool { return talker.ListVoiceMessages()[0].Group == testGroup }, 2*eventTimeout, 10*time.Millisecond)
	for _, server := range servers {
		require.NoError(t, server.Start())
	}
	require.Equal(t, testGroup, talker.waitForEvent(t, client.EventVoiceMessageStored).Group)
}
