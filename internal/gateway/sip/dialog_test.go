package sip

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/clustertest"
)

// answerRequest waits for a request of method from the gateway, and responds with status.
func (c *caller) answerRequest(method sip.RequestMethod, status int) *sip.Request {
	c.t.Helper()
	message, err := sip.ParseMessage(c.signalling.waitForPrefix(c.t, method.String()))
	require.NoError(c.t, err)
	request := message.(*sip.Request)
	c.signalling.sendDatagram(c.t, c.gateway,
		[]byte(sip.NewResponseFromRequest(request, status, "Status", nil).String()))
	return request
}

func startProbingGateway(t *testing.T, probeInterval time.Duration) *Gateway {
	t.Parallel()
	gateway := createGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)}, slog.Default())
	gateway.probeInterval = probeInterval
	runGateway(t, gateway)
	return gateway
}

func TestOnlyAcceptedRequestsRefreshTheTarget(t *testing.T) {
	gateway := startIsolatedGateway(t)
	for _, method := range []sip.RequestMethod{sip.INVITE, sip.UPDATE} {
		phone := newCaller(t, gateway, "*9north")
		route := fmt.Sprintf("Record-Route: <sip:%s;lr>", phone.signalling.LocalAddr())
		require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.INVITE, phone.buildOffer(), route).StatusCode)
		phone.contactUser = "moved"
		require.Equal(t, sip.StatusOK, phone.sendRequest(method, phone.buildOffer()).StatusCode)
		phone.contactUser = "rejected"
		require.Equal(t, sip.StatusNotAcceptableHere, phone.sendRequest(method, "v=0").StatusCode)
		connectCaller(t, gateway, "*9north")
		require.Equal(t, "moved", phone.answerRequest(sip.BYE, sip.StatusOK).Recipient.User)
	}
}

func TestFailedProbesEndOnlyACallWithoutMedia(t *testing.T) {
	phone := connectCaller(t, startProbingGateway(t, time.Second), "*9north")
	isSending, stopped := make(chan bool), make(chan struct{})
	go func() {
		defer close(stopped)
		for ticks := time.Tick(client.FrameDuration); ; phone.sendFrame([]byte{0xf8, 1}) {
			select {
			case <-ticks:
			case <-isSending:
				return
			}
		}
	}()
	for _, status := range []int{sip.StatusRequestTimeout, sip.StatusServiceUnavailable, sip.StatusOK} {
		phone.answerRequest(sip.OPTIONS, status)
	}
	close(isSending)
	<-stopped
	for _, status := range []int{sip.StatusServiceUnavailable, sip.StatusMethodNotAllowed, sip.StatusRequestTimeout} {
		phone.answerRequest(sip.OPTIONS, status)
	}
	phone.answerBye()
}

func TestCallEndsWhenItsCallerHasLostTheDialog(t *testing.T) {
	phone := connectCaller(t, startProbingGateway(t, client.FrameDuration), "*9north")
	phone.answerRequest(sip.OPTIONS, sip.StatusCallTransactionDoesNotExists)
	phone.answerBye()
}

func TestSessionRefreshKeepsTheDescriptionAndUpdateChangesIt(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), "*9north")
	first := phone.sendAuthenticated(sip.INVITE, phone.buildOffer())
	require.Contains(t, first.GetHeader("Allow").Value(), "UPDATE")
	require.Equal(t, first.Body(), phone.sendRequest(sip.INVITE, phone.buildOffer()).Body())
	refreshed := phone.sendRequest(sip.UPDATE, "", "Session-Expires: 90")
	require.Equal(t, []int{sip.StatusOK, 0}, []int{refreshed.StatusCode, len(refreshed.Body())})
	held := phone.sendRequest(sip.UPDATE, "a=sendonly\r\n"+phone.buildOffer())
	require.Regexp(t, `(?s)o=- \d+ 2 .*a=recvonly`, string(held.Body()))
	require.Equal(t, sip.StatusBadExtension,
		phone.sendRequest(sip.INVITE, phone.buildOffer(), "Require: timer").StatusCode)
	require.Equal(t, sip.StatusUnsupportedMediaType, phone.sendRequest(sip.INVITE, "x", "c: text/plain").StatusCode)

	phone.sequence, phone.branch = phone.sequence+1, rand.Text()
	phone.writeRequest(sip.INVITE, "")
	require.Equal(t, sip.StatusRequestPending, phone.sendRequest(sip.UPDATE, phone.buildOffer()).StatusCode)
}

func TestRepeatedRequestsGetTheirFirstResponse(t *testing.T) {
	gateway := startIsolatedGateway(t)
	phone := newCaller(t, gateway, "*9north")
	authorization := phone.fetchAuthorization(sip.INVITE)
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INVITE, phone.buildOffer(), authorization).StatusCode)
	toTag := phone.toTag
	phone.toTag, phone.sequence = "", phone.sequence-1
	require.Equal(t, sip.StatusLoopDetected,
		phone.sendRequest(sip.INVITE, phone.buildOffer(), authorization).StatusCode)
	phone.toTag = toTag
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.BYE, "").StatusCode)
	require.Eventually(t, func() bool { return !endCalls(gateway, phone.callID) }, testTimeout, time.Millisecond)
	phone.writeRequest(sip.BYE, "")
	require.Contains(t, string(phone.signalling.waitForPrefix(t, "SIP/2.0 200")), " BYE\r\n")
	require.Equal(t, []int{1}, listPressCounts(t, gateway))
}

func TestDigestVariantsAreAccepted(t *testing.T) {
	gateway := startIsolatedGateway(t)
	for name, test := range map[string]struct {
		username string
		qop      []string
		rewrite  func(*digest.Credentials) string
	}{
		"no qop":          {testUser, nil, (*digest.Credentials).String},
		"user and domain": {testUser + "@ringtalk", []string{"auth"}, (*digest.Credentials).String},
		"upper case": {testUser, []string{"auth"}, func(credentials *digest.Credentials) string {
			credentials.Response = strings.ToUpper(credentials.Response)
			return credentials.String()
		}},
		"other realm first": {testUser, []string{"auth"}, func(credentials *digest.Credentials) string {
			return `Digest username="a", realm="other", nonce="1", response="0"` + "\r\nAuthorization: " +
				credentials.String()
		}},
	} {
		for password, expected := range map[string]int{testPassword: sip.StatusOK, "wrong": sip.StatusForbidden} {
			phone := newCaller(t, gateway, testGroup)
			challenge, err :=
				digest.ParseChallenge(phone.sendRequest(sip.REGISTER, "").GetHeader("WWW-Authenticate").Value())
			require.NoError(t, err)
			challenge.QOP = test.qop
			options := digest.Options{Method: "REGISTER", URI: "sip:ringtalk", Username: test.username,
				Password: password}
			credentials, err := digest.Digest(challenge, options)
			require.NoError(t, err)
			response := phone.sendRequest(sip.REGISTER, "", "Authorization: "+test.rewrite(credentials))
			require.Equal(t, expected, response.StatusCode, name)
			require.True(t, !response.IsSuccess() || response.Contact().Params.Has("expires"), name)
		}
	}
}

func TestGatewayOnAllInterfacesSendsFromItsAdvertisedAddress(t *testing.T) {
	t.Parallel()
	first := createGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)}, slog.Default())
	require.NoError(t, first.agent.Close())
	config := first.config
	config.Listen, config.Advertise = netip.MustParseAddrPort("0.0.0.0:0"), netip.MustParseAddr("127.0.0.2")
	if probe, err := net.ListenPacket("udp", "127.0.0.2:0"); err != nil {
		t.Skipf("the host has no second loopback address: %v", err)
	} else {
		probe.Close()
	}
	gateway, err := Listen(config, slog.Default())
	require.NoError(t, err)
	runGateway(t, gateway)
	phone := newCaller(t, gateway, "*9north")
	phone.signalling, phone.audio = openFilteringSocket(t, config.Advertise), openFilteringSocket(t, config.Advertise)
	phone.control = openFilteringSocket(t, config.Advertise)
	require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).StatusCode)
	phone.waitForAudio()
	phone.waitForFloorMessage(mcptt.FloorIdle)
	gateway.endCalls(errShutdown)
	phone.answerBye()
}

func TestOptionsReportWhetherAServerAnswers(t *testing.T) {
	network := startNetwork(t)
	balancer := newCaller(t, network.gateway, "")
	waitForStatus := func(expected int) {
		for deadline := time.Now().Add(testTimeout); balancer.sendRequest(sip.OPTIONS, "").StatusCode != expected; {
			require.True(t, time.Now().Before(deadline), "no OPTIONS request got %d", expected)
			time.Sleep(100 * time.Millisecond)
		}
	}
	waitForStatus(sip.StatusOK)
	console := connectCaller(t, network.gateway, testGroup)
	for _, server := range network.cluster.Servers() {
		server.Kill()
	}
	waitForStatus(sip.StatusServiceUnavailable)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.OPTIONS, "").StatusCode, "a failure would end the call")
	require.NoError(t, network.cluster.Servers()[0].Start())
	waitForStatus(sip.StatusOK)
}

func TestCallerMaySendAnyCodecOfItsAnswer(t *testing.T) {
	network := startNetwork(t)
	phone := newCaller(t, network.gateway, testGroup)
	phone.ackBody = fmt.Sprintf("v=0\r\nc=IN IP4 127.0.0.1\r\nm=audio %d RTP/AVP 8 0 97\r\na=rtpmap:97 telephone-event/8000\r\n",
		getLocalPort(phone.audio.UDPConn))
	require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.INVITE, "").StatusCode)
	phone.waitForAudio()
	phone.sendPacket(97, []byte{10, 0x80, 3, 0})
	receiveMatch(t, phone.audio.datagrams, func(datagram []byte) bool { // The granted tone.
		const rtpHeaderSize = 12
		return bytes.Count(datagram[rtpHeaderSize:], datagram[rtpHeaderSize:][:1]) < 160
	})
	const packetCount = 30
	for index := range packetCount {
		phone.sendPacket([]uint8{0, 0, 8}[index/10], bytes.Repeat([]byte{0x10, 0x90}, 80))
		time.Sleep(client.FrameDuration)
	}
	phone.sendPacket(101, []byte{11, 0x80, 3, 0})
	speechCount := 0
	for _, frame := range fetchCompleteRecording(t, network,
		network.native.waitForEvent(t, client.EventBurstStarted).Token) {
		if string(frame) != "\xf8\xff\xfe" {
			speechCount++
		}
	}
	require.Equal(t, packetCount, speechCount)
}
