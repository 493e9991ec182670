package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/clustertest"
)

func TestBurstBehindABlockedCallbackIsNotReportedAsHeard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker", "listener"))
	events := make(chan client.Event, 10_000)
	listener := connectHandset(t.Context(), t, cluster, "listener", client.Config{OnEvent: func(event client.Event) {
		if event.Type == client.EventBurstStarted {
			time.Sleep(5 * time.Second)
		}
		events <- event
	}})
	listener.events = events
	listener.waitForEvent(t, client.EventJoined)
	time.Sleep(2 * time.Second) // An earlier run may have played a burst that directly follows the start.
	talker := connectHandset(t.Context(), t, cluster, "talker", client.Config{})
	_, err := talker.Press(testGroup, client.PriorityNormal)
	require.NoError(t, err)
	token := talker.waitForEvent(t, client.EventGranted).Token
	require.NoError(t, talker.SendFrame(testGroup, []byte("audio")))
	talker.Release(testGroup)
	require.Zero(t, listener.waitForEvent(t, client.EventBurstMissed).PlayedFrameCount)
	listener.Close()
	require.Eventually(t, func() bool {
		delivery, err := cluster.Servers()[0].Admin.FetchDelivery(t.Context(), testGroup, token, "listener")
		return err == nil && delivery.Outcome == receipt.OutcomeFramesLost
	}, eventTimeout, pollInterval)
}
