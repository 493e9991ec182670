package sip

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// requireTwoWayAudio lets the native handset talk first, which also gives an ACK time to arrive.
func (n *network) requireTwoWayAudio(t *testing.T, console *caller) {
	t.Helper()
	n.native.acquireFloor(t, client.PriorityNormal)
	n.requireDownlink(t, console)
	n.native.Release(testGroup)
	console.acquireFloor()
	n.requireUplink(t, console)
}

// waitForAudio waits for a new RTP packet.
func (c *caller) waitForAudio() {
	for len(c.audio.datagrams) > 0 {
		<-c.audio.datagrams
	}
	receiveValue(c.t, c.audio.datagrams)
}

func TestMediaFollowsChangedSourcePorts(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	network.requireUplink(t, console)
	console.audio, console.control = openTestSocket(t), openTestSocket(t)
	console.sendFrames(createFrames("without the floor", 1))
	console.waitForAudio()
	network.requireTwoWayAudio(t, console)
}

func TestNewStreamFromAnotherPortFollowsCallHold(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	offer := console.buildOffer()
	network.requireTwoWayAudio(t, console)
	for _, direction := range []string{"inactive", "sendrecv"} {
		require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, "a="+direction+"\r\n"+offer).StatusCode)
	}
	console.audio, console.ssrc = openTestSocket(t), console.ssrc+1
	console.sendFrames(createFrames("without the floor", 1))
	console.waitForAudio()
}

func TestOnlyEvidenceOfThisCallLatchesAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := mediaSocket{awaitsAnswer: true}
		control := mediaSocket{audio: &socket}
		socket.setRemoteAddress(netip.MustParseAddrPort("127.0.0.2:4000"), netip.MustParseAddr("127.0.0.3"))
		control.setRemoteAddress(netip.MustParseAddrPort("127.0.0.2:4001"), netip.MustParseAddr("127.0.0.3"))
		latch := func(source string, ssrc uint32) bool {
			return socket.latchSource(netip.MustParseAddrPort(source), netip.Addr{}, ssrc)
		}
		require.False(t, latch("127.0.0.3:6000", 9), "the caller does not know the port yet")
		socket.acceptStreams()
		require.False(t, latch("127.0.0.3:6000", 9), "the stream is older than the answer")
		require.False(t, control.latchSource(netip.MustParseAddrPort("127.0.0.3:6007"), netip.Addr{}, 9))
		require.True(t, latch("127.0.0.3:5000", 1))
		require.False(t, latch("127.0.0.3:5002", 2))
		require.True(t, latch("127.0.0.3:5004", 1), "a NAT has changed the port")
		require.True(t, latch("127.0.0.3:5004", 3), "the source has changed its SSRC")
		time.Sleep(time.Minute)
		require.False(t, latch("127.0.0.4:5004", 3))
		require.False(t, latch("127.0.0.3:5002", 2), "silence is no evidence")
		require.True(t, latch("127.0.0.3:4000", 4), "the offered port is stronger evidence")
		require.False(t, latch("127.0.0.3:5004", 3))
		require.True(t, latch("127.0.0.2:4000", 5))
		require.False(t, latch("127.0.0.3:4000", 4))
	})
}

func TestInviteWithoutOfferTakesAnswerFromAck(t *testing.T) {
	network := startNetwork(t)
	console := newCaller(t, network.gateway, testGroup)
	console.ackBody = "v=0\r\nc=IN IP4 127.0.0.1\r\nm=audio " +
		console.audio.LocalAddr().String()[len("127.0.0.1:"):] + " RTP/AVP 96\r\na=rtpmap:96 opus/48000/2\r\n"
	require.Equal(t, sip.StatusOK, console.sendAuthenticated(sip.INVITE, "").StatusCode)
	console.waitForAudio()
	network.native.acquireFloor(t, client.PriorityNormal)
	network.requireDownlink(t, console)

	unanswered := newCaller(t, network.gateway, testGroup)
	require.Equal(t, sip.StatusOK, unanswered.sendAuthenticated(sip.INVITE, "").StatusCode)
	unanswered.answerBye()
}

func TestReinviteWithoutOfferEndsHold(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, "a=inactive\r\n"+console.buildOffer()).StatusCode)
	require.False(t, console.answer.CallerSends)

	console.audio = openTestSocket(t)
	console.ackBody = console.buildOffer()
	require.Contains(t, string(console.sendRequest(sip.INVITE, "").Body()), "a=sendrecv")
	console.waitForAudio()
	network.requireTwoWayAudio(t, console)

	console.ackBody = ""
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, "").StatusCode)
	network.requireTwoWayAudio(t, console)
}

func TestOfferInMultipartBodyIsAnswered(t *testing.T) {
	network := startNetwork(t)
	console := newCaller(t, network.gateway, testGroup)
	body := "--part\r\nContent-Type: application/gtd\r\n\r\nm=other\r\n" +
		"--part\r\nContent-Type: application/sdp\r\n\r\n" + console.buildOffer() + "\r\n--part--\r\n"
	response := console.sendAuthenticated(sip.INVITE, body, "Content-Type: multipart/mixed;boundary=part")
	require.Equal(t, sip.StatusOK, response.StatusCode)
	network.requireTwoWayAudio(t, console)
}
