package sip

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/clustertest"
)

// issueCredentials returns credentials of testUser in an overlay without servers.
func issueCredentials(t testing.TB) *client.Credentials {
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	credentials, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: testUser, Kind: identity.KindHandset})
	require.NoError(t, err)
	return (*client.Credentials)(credentials)
}

// startIsolatedGateway starts a gateway whose only server never answers.
func startIsolatedGateway(t *testing.T) *Gateway {
	t.Parallel()
	address := clustertest.ReserveAddress(t)
	gateway, _ := startGateway(t, issueCredentials(t), []string{address})
	return gateway
}

func TestRequestsOutsideCalls(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	phone.signalling.sendDatagram(t, phone.gateway, []byte("INVITE sip:north@127.0.0.1 SIP/2.0\r\n\r\n"))
	for method, expected := range map[sip.RequestMethod]int{
		sip.OPTIONS: sip.StatusServiceUnavailable, sip.INVITE: sip.StatusUnauthorized,
		sip.REGISTER: sip.StatusUnauthorized,
		sip.BYE:      sip.StatusCallTransactionDoesNotExists, sip.INFO: sip.StatusCallTransactionDoesNotExists,
		sip.SUBSCRIBE: sip.StatusMethodNotAllowed,
	} {
		require.Equal(t, expected, phone.sendRequest(method, "").StatusCode, method)
	}
	require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.REGISTER, "").StatusCode)
	require.Equal(t, sip.StatusBadExtension, phone.sendAuthenticated(sip.INVITE, phone.buildOffer(), "Require: 100rel").StatusCode)
	phone.password = "wrong"
	require.Equal(t, sip.StatusForbidden, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).StatusCode)
	phone.toTag = ";tag=unknown"
	require.Equal(t, sip.StatusCallTransactionDoesNotExists, phone.sendRequest(sip.INVITE, phone.buildOffer()).StatusCode)
}

// A retained request would get its first response again, and each new challenge has a new nonce.
func TestUnauthenticatedRequestIsNotRetained(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	for _, method := range []sip.RequestMethod{sip.INVITE, sip.REGISTER} {
		phone.sequence, phone.branch = phone.sequence+1, rand.Text()
		fetchChallenge := func() string {
			phone.writeRequest(method, "")
			return string(phone.signalling.waitForPrefix(t, "SIP/2.0 401"))
		}
		require.NotEqual(t, fetchChallenge(), fetchChallenge(), method)
	}
}

// FuzzRequestWithoutThePassword replaces the text NONCE with a valid nonce, which any caller can get.
func FuzzRequestWithoutThePassword(f *testing.F) {
	verifier, source := newAuthenticator(map[string]string{testUser: rand.Text()}), netip.MustParseAddr("127.0.0.1")
	for _, parameters := range []string{
		`nonce="1.00", response="00", nc=00000001`, `nonce="NONCE", response=""`,
		`nonce="NONCE", response="00", qop=auth, nc=00000001, cnonce="1"`,
		`nonce="NONCE", response="", algorithm=unknown`, `nonce="NONCE", response="", qop=unknown`,
	} {
		for _, username := range []string{testUser, testUser + "@127.0.0.1", "unknown"} {
			f.Add("INVITE sip:north@127.0.0.1 SIP/2.0\r\nAuthorization: Digest username=\"" + username +
				`", realm="ringtalk", ` + parameters + "\r\nContent-Length: 0\r\n\r\n")
		}
	}
	f.Fuzz(func(t *testing.T, content string) {
		challenge, err := digest.ParseChallenge(verifier.buildChallenge(source, false).Value())
		require.NoError(t, err)
		message, _ := sip.ParseMessage([]byte(strings.ReplaceAll(content, "NONCE", challenge.Nonce)))
		if request, isRequest := message.(*sip.Request); isRequest {
			_, _, err := verifier.verifyRequest(request, source)
			require.Error(t, err)
		}
	})
}

func TestAuthorizationIsValidForOneInvite(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	authorization := phone.fetchAuthorization(sip.INVITE)
	require.Equal(t, sip.StatusNotAcceptableHere, phone.sendRequest(sip.INVITE, "v=0", authorization).StatusCode)
	require.Equal(t, sip.StatusUnauthorized, phone.sendRequest(sip.INVITE, "", authorization).StatusCode)
	require.Equal(t, sip.StatusForbidden, phone.sendRequest(sip.INVITE, "", phone.fetchAuthorization(sip.REGISTER)).StatusCode)
}

func TestInviteFailsWithoutServers(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	require.Equal(t, sip.StatusServiceUnavailable, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).StatusCode)
}

func TestCancelEndsPendingInvite(t *testing.T) {
	phone := newCaller(t, startIsolatedGateway(t), testGroup)
	waitForStatus := func(status string) {
		receiveMatch(t, phone.signalling.datagrams, func(datagram []byte) bool { return bytes.HasPrefix(datagram, []byte("SIP/2.0 "+status)) })
	}
	authorization := phone.fetchAuthorization(sip.INVITE)
	phone.sequence, phone.branch = phone.sequence+1, rand.Text()
	phone.writeRequest(sip.INVITE, phone.buildOffer(), authorization)
	waitForStatus("100")
	phone.writeRequest(sip.CANCEL, "")
	waitForStatus("487")
}

func TestNonceIsBoundToAddressAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verifier := newAuthenticator(map[string]string{testUser: testPassword})
		challenge, err :=
			digest.ParseChallenge(verifier.buildChallenge(netip.MustParseAddr("127.0.0.2"), false).Value())
		require.NoError(t, err)
		verifyAnswer := func(source, username, password string) error {
			credentials, err := digest.Digest(challenge, digest.Options{Method: "INVITE", Username: username, Password: password})
			require.NoError(t, err)
			answer := sip.NewRequest(sip.INVITE, sip.Uri{})
			answer.AppendHeader(sip.NewHeader("Authorization", credentials.String()))
			_, _, err = verifier.verifyRequest(answer, netip.MustParseAddrPort(source).Addr())
			return err
		}
		require.NoError(t, verifyAnswer("127.0.0.2:5062", testUser, testPassword))
		require.ErrorIs(t, verifyAnswer("127.0.0.2:5060", "unknown", ""), errWrongPassword)
		require.ErrorIs(t, verifyAnswer("127.0.0.3:5060", testUser, testPassword), errStaleNonce)
		time.Sleep(nonceLifetime + time.Second)
		require.ErrorIs(t, verifyAnswer("127.0.0.2:5060", testUser, testPassword), errStaleNonce)
	})
}
