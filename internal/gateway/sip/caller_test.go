package sip

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/testing/clustertest"
)

const opusPayloadType = 96

// testSocket is a loopback socket whose datagrams arrive on a channel. Its port is reserved, because the
// servers of other tests still send to the ephemeral ports of their former handsets.
type testSocket struct {
	*net.UDPConn
	datagrams chan []byte
}

func openTestSocket(t testing.TB) testSocket { return openFilteringSocket(t, netip.Addr{}) }

// openFilteringSocket drops the datagrams from any address but peer, if that is valid, as a NAT does.
func openFilteringSocket(t testing.TB, peer netip.Addr) testSocket {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(clustertest.ReserveAddress(t))))
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	datagrams := make(chan []byte, 10000)
	go func() {
		buffer := make([]byte, 2000)
		for {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			} else if !peer.IsValid() || source.Addr() == peer {
				datagrams <- bytes.Clone(buffer[:size])
			}
		}
	}()
	return testSocket{socket, datagrams}
}

func getLocalPort(socket *net.UDPConn) uint16 {
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

func (s testSocket) sendDatagram(t *testing.T, destination netip.AddrPort, datagram []byte) {
	_, err := s.WriteToUDPAddrPort(datagram, destination)
	require.NoError(t, err)
}

// caller is a minimal MCPTT console with one dialog.
type caller struct {
	t                            *testing.T
	gateway                      netip.AddrPort
	signalling, audio, control   testSocket
	group, password, contactUser string
	callID, branch, toTag        string
	sequence                     int
	// answer holds the gateway's media addresses.
	answer        media.Session
	audioSequence uint16
	ssrc          uint32
	// ackBody is the body of each ACK.
	ackBody string
}

func newCaller(t *testing.T, gateway *Gateway, group string) *caller {
	c := &caller{
		t: t, gateway: gateway.Address(), group: group, password: testPassword, callID: rand.Text(),
		contactUser: testUser,
		signalling:  openTestSocket(t), audio: openTestSocket(t), control: openTestSocket(t),
	}
	// The call must end before its ports are released, or its RTP and BYE could reach another test.
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return !endCalls(gateway, c.callID) }, testTimeout, time.Millisecond)
	})
	return c
}

// endCalls starts to end the calls with callID, and reports whether there is one.
func endCalls(gateway *Gateway, callID string) (hasCall bool) {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	for _, open := range gateway.calls {
		if open.invite.CallID().Value() == callID {
			open.end(errShutdown)
			hasCall = true
		}
	}
	return hasCall
}

func TestReleasedPortsOfACallerGetNoDatagrams(t *testing.T) {
	gateway := startIsolatedGateway(t)
	t.Run("caller", func(t *testing.T) { connectCaller(t, gateway, "*9north").waitForAudioPackets(1) })
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	require.Empty(t, gateway.calls)
}

func connectCaller(t *testing.T, gateway *Gateway, group string) *caller {
	c := newCaller(t, gateway, group)
	require.Equal(t, sip.StatusOK, c.sendAuthenticated(sip.INVITE, c.buildOffer()).StatusCode)
	return c
}

func (c *caller) buildOffer() string {
	return fmt.Sprintf("v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n"+
		"m=audio %d RTP/AVP 96\r\na=rtpmap:96 opus/48000/2\r\nm=application %d udp MCPTT\r\na=fmtp:MCPTT mc_queueing\r\n",
		getLocalPort(c.audio.UDPConn), getLocalPort(c.control.UDPConn))
}

func (c *caller) writeRequest(method sip.RequestMethod, body string, headers ...string) {
	lines := append([]string{
		fmt.Sprintf("%s sip:%s@%s SIP/2.0", method, c.group, c.gateway),
		fmt.Sprintf("Via: SIP/2.0/UDP %s;branch=z9hG4bK%s", c.signalling.LocalAddr(), c.branch),
		fmt.Sprintf("From: <sip:%s@%s>;tag=1", testUser, c.gateway),
		fmt.Sprintf("To: <sip:%s@%s>%s", c.group, c.gateway, c.toTag),
		"Call-ID: " + c.callID,
		fmt.Sprintf("CSeq: %d %s", c.sequence, method),
		fmt.Sprintf("Contact: <sip:%s@%s>", c.contactUser, c.signalling.LocalAddr()),
		fmt.Sprintf("Content-Length: %d", len(body)),
	}, headers...)
	c.signalling.sendDatagram(c.t, c.gateway, []byte(strings.Join(append(lines, "", body), "\r\n")))
}

// sendRequest returns the final response to a new request, and acknowledges it if it is an INVITE.
func (c *caller) sendRequest(method sip.RequestMethod, body string, headers ...string) (response *sip.Response) {
	c.t.Helper()
	c.sequence, c.branch = c.sequence+1, rand.Text()
	c.writeRequest(method, body, headers...)
	receiveMatch(c.t, c.signalling.datagrams, func(datagram []byte) bool {
		message, err := sip.ParseMessage(datagram)
		require.NoError(c.t, err)
		response, _ = message.(*sip.Response)
		return response != nil && !response.IsProvisional() && int(response.CSeq().SeqNo) == c.sequence
	})
	if method == sip.INVITE && response.IsSuccess() {
		answer, err := media.ParseOffer(response.Body())
		require.NoError(c.t, err)
		tag, _ := response.To().Params.Get("tag")
		c.answer, c.toTag, c.branch = answer.Session, ";tag="+tag, rand.Text()
	}
	if method == sip.INVITE {
		c.writeRequest(sip.ACK, c.ackBody)
	}
	return response
}

// fetchAuthorization sends a request without credentials and returns the header that answers its challenge.
func (c *caller) fetchAuthorization(method sip.RequestMethod) string {
	response := c.sendRequest(method, "")
	require.Equal(c.t, sip.StatusUnauthorized, response.StatusCode)
	challenge, err := digest.ParseChallenge(response.GetHeader("WWW-Authenticate").Value())
	require.NoError(c.t, err)
	credentials, err := digest.Digest(challenge,
		digest.Options{Method: string(method), URI: "sip:" + c.gateway.String(), Username: testUser, Password: c.password})
	require.NoError(c.t, err)
	return "Authorization: " + credentials.String()
}

func (c *caller) sendAuthenticated(method sip.RequestMethod, body string, headers ...string) *sip.Response {
	c.t.Helper()
	return c.sendRequest(method, body, append(headers, c.fetchAuthorization(method))...)
}

// answerBye waits for a BYE from the gateway and accepts it.
func (c *caller) answerBye() {
	c.t.Helper()
	c.answerRequest(sip.BYE, sip.StatusOK)
}

func (c *caller) sendFloorMessage(messageType mcptt.MessageType, fields ...mcptt.Field) {
	datagram, err := mcptt.Message{Type: messageType, Fields: fields}.Marshal()
	require.NoError(c.t, err)
	c.control.sendDatagram(c.t, c.answer.FloorAddress, datagram)
}

func (c *caller) waitForFloorMessage(expected mcptt.MessageType) (message mcptt.Message) {
	c.t.Helper()
	receiveMatch(c.t, c.control.datagrams, func(datagram []byte) bool {
		messages, err := mcptt.ParseMessages(datagram)
		require.NoError(c.t, err)
		message = messages[0]
		return message.Type == expected
	})
	return message
}

func (c *caller) acquireFloor() {
	c.t.Helper()
	c.sendFloorMessage(mcptt.FloorRequest)
	c.waitForFloorMessage(mcptt.FloorGranted)
}

func (c *caller) sendFrames(frames [][]byte) { sendInRealTime(frames, c.sendFrame) }

func (c *caller) sendFrame(frame []byte) { c.sendPacket(opusPayloadType, frame) }

func (c *caller) sendPacket(payloadType uint8, payload []byte) {
	c.audioSequence++
	header := rtp.Header{Version: 2, PayloadType: payloadType, SequenceNumber: c.audioSequence, SSRC: c.ssrc}
	datagram, err := rtp.Packet{Header: header, Payload: payload}.Marshal()
	require.NoError(c.t, err)
	c.audio.sendDatagram(c.t, c.answer.AudioAddress, datagram)
}

// createFrames returns distinct payloads whose first byte declares one 20 ms Opus frame.
func createFrames(label string, count int) (frames [][]byte) {
	for index := range count {
		frames = append(frames, fmt.Appendf([]byte{0xf8}, "%s %d", label, index))
	}
	return frames
}
