package browser_test

import (
	"context"
	"encoding/json"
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
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/testing/clustertest"
)

const testTimeout = 30 * time.Second

// testPage is the page's side of one WebSocket.
type testPage struct {
	t      testing.TB
	ctx    context.Context
	socket *websocket.Conn
}

func dialGateway(t testing.TB, url string) testPage { return dialGatewayWithOptions(t, url, nil) }

func dialGatewayWithOptions(t testing.TB, url string, options *websocket.DialOptions) testPage {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	socket, _, err := websocket.Dial(ctx, url+"/browser/socket", options) //nolint:bodyclose // Dial closes the body.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	socket.SetReadLimit(-1)
	return testPage{t, ctx, socket}
}

// signDelegation answers the gateway's request with the key of credentials.
func (p testPage) signDelegation(credentials *client.Credentials) map[string]any {
	var message struct{ Request []byte }
	require.NoError(p.t, json.Unmarshal([]byte(p.readUntil(`"delegation_request"`)), &message))
	return map[string]any{
		"certificate": credentials.Certificate.Marshal(), "authorityKeys": credentials.AuthorityKeys,
		"signature": (*identity.Credentials)(credentials).Sign(message.Request),
	}
}

func (p testPage) sendHello(version int, delegation any) {
	require.NoError(p.t, wsjson.Write(p.ctx, p.socket, map[string]any{
		"type": "hello", "version": version, "instance": "7", "delegation": delegation, "statesOutput": true,
		"selection": client.Selection{Selected: "north"},
	}))
}

// attachPage attaches a page for which the gateway is the primary one.
func attachPage(t testing.TB, url string, credentials *client.Credentials) testPage {
	return attachPageInMode(t, browser.ModePrimary, url, credentials)
}

// attachPageInMode sends the hello and pings, and waits until the group "north" is joined.
func attachPageInMode(t testing.TB, mode, url string, credentials *client.Credentials) testPage {
	page := dialGateway(t, url)
	page.sendHello(3, page.signDelegation(credentials))
	page.sendText(`{"type":"mode","mode":"` + mode + `"}`)
	go page.sendPings()
	page.readUntil(`"joined"`)
	return page
}

func (p testPage) sendPings() {
	for wsjson.Write(p.ctx, p.socket, map[string]string{"type": "ping"}) == nil {
		time.Sleep(time.Second)
	}
}

func (p testPage) sendText(message string) {
	require.NoError(p.t, p.socket.Write(p.ctx, websocket.MessageText, []byte(message)))
}

// readUntil returns the next control message that contains substring.
func (p testPage) readUntil(substring string) string {
	message, _ := p.readFramesUntil(substring)
	return message
}

// readFramesUntil is like readUntil, and also returns the sequence numbers of the frames before that message.
func (p testPage) readFramesUntil(substring string) (_ string, sequences []uint32) {
	for {
		messageType, message, err := p.socket.Read(p.ctx)
		require.NoError(p.t, err, "waiting for a message with %s", substring)
		if messageType == websocket.MessageBinary {
			frame, err := browser.ParseFrame(message)
			require.NoError(p.t, err)
			sequences = append(sequences, frame.Sequence)
		} else if strings.Contains(string(message), substring) {
			return string(message), sequences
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
		for _, hello := range []string{`[`, `{"type":"ping"}`, `{"type":"hello","version":2}`, `{"type":"hello","version":3}`} {
			page := dialGateway(t, urls[0])
			page.sendText(hello)
			page.readUntil(`"rejected"`)
			page.waitForDisconnect()
		}
	})
	t.Run("a delegation is valid only for the socket that requested it", func(t *testing.T) {
		page := dialGateway(t, urls[0])
		page.sendHello(3, dialGateway(t, urls[0]).signDelegation(crew))
		page.readUntil(`"rejected"`)
	})
	t.Run("a page from before the previous release is told to reload", func(t *testing.T) {
		page := dialGateway(t, urls[0])
		page.sendHello(2, page.signDelegation(crew))
		page.readUntil(`"rejection":"version"`)
	})
	t.Run("a page that does not state its output is told to reload", func(t *testing.T) {
		page := dialGateway(t, urls[0])
		hello := map[string]any{"type": "hello", "version": 3, "instance": "7", "delegation": page.signDelegation(crew)}
		require.NoError(t, wsjson.Write(page.ctx, page.socket, hello))
		page.readUntil(`"rejection":"version"`)
	})
	t.Run("a download works once and has only the page's authority", func(t *testing.T) {
		page := attachPage(t, urls[0], crew)
		page.sendText(`{"type":"download","path":"/v1/status"}`)
		var reply struct{ Body string }
		require.NoError(t, json.Unmarshal([]byte(page.readUntil(`"reply"`)), &reply))
		checkResponse(t, urls[0]+reply.Body, http.StatusForbidden, "dispatcher")
		checkResponse(t, urls[0]+reply.Body, http.StatusNotFound, "only once")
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

func TestPressAfterItsDeadlineIsRefused(t *testing.T) {
	t.Parallel()
	cluster, talker, _ := startCall(t)
	page := attachPage(t, cluster.ListURLs()[0], talker)
	var pong struct{ Now int64 }
	require.NoError(t, json.Unmarshal([]byte(page.readUntil(`"pong"`)), &pong))
	const pressFormat = `{"type":"press","group":"north","request":%d,"priority":3,"deadline":%d}`
	page.sendText(fmt.Sprintf(pressFormat, 1, pong.Now-1))
	require.Contains(t, page.readUntil(`"request":1`), `"refused"`)
	page.sendText(fmt.Sprintf(pressFormat, 2, pong.Now+testTimeout.Milliseconds()))
	require.Contains(t, page.readUntil(`"request":2`), `"type":"granted","group":"north","token":"1"`)
}

func checkHTTPRoutes(t *testing.T, url string) {
	checkResponse(t, url+"/", http.StatusOK, "/assets/main.js")
	checkResponse(t, url+"/assets/main.js", http.StatusOK, "/browser/socket")
	checkResponse(t, url+"/assets/absent.js", http.StatusNotFound, "")
	checkResponse(t, url+"/service_worker.js", http.StatusOK, "/assets/main.js")
}

func checkResponse(t *testing.T, url string, expectedStatus int, expectedText string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, url)
	require.Contains(t, string(content), expectedText)
}
