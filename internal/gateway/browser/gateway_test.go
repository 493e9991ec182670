package browser_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const testTimeout = 30 * time.Second

// testPage is the page's side of one WebSocket.
type testPage struct {
	t      *testing.T
	ctx    context.Context
	socket *websocket.Conn
}

func dialGateway(t *testing.T, url string) testPage {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	socket, _, err := websocket.Dial(ctx, url+"/browser/socket", nil) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return testPage{t, ctx, socket}
}

// attachPage sends the hello and pings, and waits until the group "north" is joined.
func attachPage(t *testing.T, url string, credentials *client.Credentials) testPage {
	page := dialGateway(t, url)
	page.sendText(fmt.Sprintf(`{"type":"hello","version":1,"instance":"7","credentials":%q,"selection":{"selected":"north"}}`,
		credentials.Marshal()))
	go func() {
		for wsjson.Write(page.ctx, page.socket, map[string]string{"type": "ping"}) == nil {
			time.Sleep(time.Second)
		}
	}()
	page.readUntil(`"joined"`)
	return page
}

func (p testPage) sendText(message string) {
	require.NoError(p.t, p.socket.Write(p.ctx, websocket.MessageText, []byte(message)))
}

// readUntil returns the next message that contains substring.
func (p testPage) readUntil(substring string) string {
	for {
		_, message, err := p.socket.Read(p.ctx)
		require.NoError(p.t, err, "waiting for a message with %s", substring)
		if strings.Contains(string(message), substring) {
			return string(message)
		}
	}
}

func (p testPage) waitForDisconnect() {
	for {
		if _, _, err := p.socket.Read(p.ctx); err != nil {
			require.NoError(p.t, p.ctx.Err())
			return
		}
	}
}

func TestGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), "north", "truck-1"))
	crew, err := cluster.IssueHandset("truck-1", identity.RoleCrew)
	require.NoError(t, err)
	urls := cluster.ListURLs()

	t.Run("HTTP routes", func(t *testing.T) { checkHTTPRoutes(t, urls[0]) })
	t.Run("invalid hello is rejected", func(t *testing.T) {
		for _, hello := range []string{`[`, `{"type":"ping"}`, `{"type":"hello","version":2}`, `{"type":"hello","version":1}`} {
			page := dialGateway(t, urls[0])
			page.sendText(hello)
			page.readUntil(`"rejected"`)
			page.waitForDisconnect()
		}
	})
	t.Run("invalid command disconnects", func(t *testing.T) {
		for _, command := range []string{`{`, `{"type":"unknown"}`, `{"type":"selection","selection":{"scanned":[""]}}`} {
			page := attachPage(t, urls[0], crew)
			page.sendText(command)
			page.waitForDisconnect()
		}
	})
	t.Run("admin calls have only the page's authority", func(t *testing.T) {
		page := attachPage(t, urls[0], crew)
		for path, expectedError := range map[string]string{"/v1/groups/north": "dispatcher", "/metrics": "does not start with"} {
			page.sendText(fmt.Sprintf(`{"type":"call","method":"DELETE","path":%q}`, path))
			require.Contains(t, page.readUntil(`"reply"`), expectedError)
		}
	})
	t.Run("a page is told who holds the floors of its own groups only", func(t *testing.T) {
		require.NoError(t, cluster.PutGroup(t.Context(), "south", "truck-2"))
		require.NoError(t, cluster.PutGroup(t.Context(), "west", "truck-1"))
		page := attachPage(t, urls[0], crew)
		page.sendText(`{"type":"watch","groups":["south","west"]}`)
		require.Contains(t, page.readUntil(`"floor"`), `{"group":"west","isAvailable":true,"token":"0"}`)
		page.sendText(`{"type":"press","group":"west","request":1,"priority":1}`)
		require.Contains(t, page.readUntil(`"floor"`), `"holder":{"handset":"truck-1","priority":1}`)
		page.sendText(`{"type":"release","group":"west"}`)
		require.NotContains(t, page.readUntil(`"floor"`), `"holder"`)
	})
	t.Run("pages share one event loop", func(t *testing.T) {
		countLoops := func() int {
			var stacks strings.Builder
			require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
			return strings.Count(stacks.String(), "eventloop.(*Loop).Run(")
		}
		attachPage(t, urls[0], crew)
		loopCount := countLoops()
		for range 3 {
			attachPage(t, urls[0], crew)
		}
		require.LessOrEqual(t, countLoops(), loopCount)
	})
	t.Run("a hold moves to another gateway with its token", func(t *testing.T) {
		for _, url := range urls {
			page := attachPage(t, url, crew)
			page.sendText(`{"type":"press","group":"north","request":1,"priority":1}`)
			require.Contains(t, page.readUntil(`"request":1`), `"type":"granted","group":"north","token":"1"`)
			require.NoError(t, page.socket.CloseNow())
		}
	})
}

func checkHTTPRoutes(t *testing.T, url string) {
	for _, route := range []struct {
		method, path, body string
		expectedStatus     int
		expectedText       string
	}{
		{http.MethodGet, "/", "", http.StatusOK, "/assets/main.js"},
		{http.MethodGet, "/assets/main.js", "", http.StatusOK, "/browser/socket"},
		{http.MethodGet, "/assets/absent.js", "", http.StatusNotFound, ""},
		{http.MethodPost, "/browser/enroll", "{", http.StatusBadRequest, "malformed"},
		{http.MethodPost, "/browser/enroll", `{"code":"wrong"}`, http.StatusBadRequest, "code"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), route.method, url+route.path, strings.NewReader(route.body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, route.expectedStatus, response.StatusCode, route.path)
		require.Contains(t, string(content), route.expectedText)
	}
}
