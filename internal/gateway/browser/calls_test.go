package browser_test

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
)

func TestChangeThatThePageHasAbandonedIsNotExecuted(t *testing.T) {
	const (
		deletion        = `{"type":"call","method":"DELETE","path":"/v1/groups/north"}`
		read            = `{"type":"call","method":"GET","path":"/v1/groups/north"}`
		closeFrameDelay = time.Second
	)
	cluster, _, _ := startCall(t)
	url := cluster.ListURLs()[0]
	abandoning := attachConsole(t, cluster, url, "console")
	abandoning.sendText(deletion)
	time.Sleep(closeFrameDelay)
	_ = abandoning.socket.Close(websocket.StatusNormalClosure, "") // The gateway may close first.

	console := attachConsole(t, cluster, url, "console")
	console.sendText(read)
	require.NotContains(t, console.readUntil(`"reply"`), `"error"`)
	console.sendText(deletion)
	require.NotContains(t, console.readUntil(`"reply"`), `"error"`)
	console.sendText(read)
	require.Contains(t, console.readUntil(`"reply"`), `"status":404`)
}

func TestDelayedPongDoesNotConfirmAChange(t *testing.T) {
	const abandonmentTimeout = 3 * time.Second
	cluster, _, _ := startCall(t)
	url := cluster.ListURLs()[0]
	pings := make(chan struct{}, 2)
	isFirstPing := true
	abandoning := dialGatewayWithOptions(t, url, &websocket.DialOptions{OnPingReceived: func(context.Context, []byte) bool {
		pings <- struct{}{}
		sendsPong := isFirstPing
		if isFirstPing = false; sendsPong {
			time.Sleep(abandonmentTimeout)
		}
		return sendsPong
	}})
	abandoning.sendHello(3, abandoning.signDelegation(issueHandset(t, cluster, "console", identity.RoleDispatcher)))
	abandoning.sendText(`{"type":"call","method":"DELETE","path":"/v1/groups/north"}`)
	for len(pings) < 2 {
		abandoning.sendText(`{"type":"ping"}`)
		require.NotContains(t, abandoning.readUntil(""), `"reply"`)
	}
}
