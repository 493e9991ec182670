package sip

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/clustertest"
)

func TestRequestsToProxyUseListeningSocketAndGetTheirResponses(t *testing.T) {
	t.Parallel()
	gateway, _ := startGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)})
	proxy, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(clustertest.ReserveAddress(t))))
	require.NoError(t, err)
	defer proxy.Close()
	phone := newCaller(t, gateway, "*9north")
	route := fmt.Sprintf("Record-Route: <sip:%s;lr>", proxy.LocalAddr())
	require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.INVITE, phone.buildOffer(), route).StatusCode)
	phone.waitForFloorMessage(mcptt.FloorIdle)
	connectCaller(t, gateway, "*9north") // It replaces the call.

	buffer := make([]byte, 2000)
	require.NoError(t, proxy.SetReadDeadline(time.Now().Add(testTimeout)))
	size, source, err := proxy.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	assert.Equal(t, gateway.Address(), source)
	request, err := sip.ParseMessage(buffer[:size])
	require.NoError(t, err)
	response := sip.NewResponseFromRequest(request.(*sip.Request), sip.StatusOK, "OK", nil)
	_, err = proxy.WriteToUDPAddrPort([]byte(response.String()), source)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !endCalls(gateway, phone.callID) }, testTimeout, time.Millisecond,
		"the response of a proxy that has sent no request must end the transaction")
}

func TestChallengeGoesToPortOfVia(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	request := fmt.Sprintf("INVITE sip:north@127.0.0.1 SIP/2.0\r\nVia: SIP/2.0/UDP %s;branch=z9hG4bK1\r\n"+
		"From: <sip:console@127.0.0.1>;tag=1\r\nTo: <sip:north@127.0.0.1>\r\nCall-ID: 1\r\nCSeq: 1 INVITE\r\n\r\n",
		phone.signalling.LocalAddr())
	phone.audio.sendDatagram(t, phone.gateway, []byte(request))
	phone.signalling.waitForPrefix(t, "SIP/2.0 401")
}

func TestByeFollowsCallerToNewPort(t *testing.T) {
	gateway := startIsolatedGateway(t)
	phone := connectCaller(t, gateway, "*9north")
	phone.waitForFloorMessage(mcptt.FloorIdle)
	phone.signalling = openTestSocket(t)
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INFO, "").StatusCode)
	gateway.endCalls(errShutdown)
	phone.answerBye()
}

func TestAckWithBranchOfInviteConfirmsCall(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), "*9north")
	authorization := phone.fetchAuthorization(sip.INVITE)
	phone.sequence, phone.branch = phone.sequence+1, rand.Text()
	phone.writeRequest(sip.INVITE, phone.buildOffer(), authorization)
	response, err := sip.ParseMessage(phone.signalling.waitForPrefix(t, "SIP/2.0 200"))
	require.NoError(t, err)
	tag, _ := response.To().Params.Get("tag")
	phone.toTag = ";tag=" + tag
	phone.writeRequest(sip.ACK, "")
	phone.waitForFloorMessage(mcptt.FloorIdle)
}
