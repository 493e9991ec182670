package browser_test

import (
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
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
