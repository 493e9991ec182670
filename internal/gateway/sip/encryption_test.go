package sip

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

func enableTLS(t *testing.T, isRequired bool) func(*Config) {
	files, _ := gatewaytest.WriteCertificate(t, t.TempDir())
	return func(config *Config) {
		config.TLS = &TLSConfig{Listen: netip.MustParseAddrPort("127.0.0.1:0"), Files: files, IsRequired: isRequired}
	}
}

// startEncryptedPhone takes baresip's name for a way to offer SRTP.
func startEncryptedPhone(t *testing.T, mode, codec string) (*network, *baresipProcess) {
	requireProgram(t, "baresip", "baresip")
	network := startNetwork(t, enableTLS(t, true))
	config := "module_path /usr/lib/baresip/modules\nmodule srtp.so\nsip_cafile " + network.gateway.config.TLS.CertificateFile + "\n"
	return network, startConfiguredBaresip(t, network.gateway.TLSAddress().String()+";transport=tls",
		"mediaenc="+mode+";audio_codecs="+codec, config)
}

func TestBaresipTalksAndListensOverTLSWithSRTP(t *testing.T) {
	network, phone := startEncryptedPhone(t, "srtp-mand", "opus/48000/2")
	network.requireBaresipCall(t, phone)
}

// baresip records no audio after a hold, also without SRTP.
func TestBaresipKeepsOptionalSRTPAcrossAHold(t *testing.T) {
	network, phone := startEncryptedPhone(t, "srtp", "PCMU")
	phone.dialGroup(t)
	phone.typeKeys(t, "/hold\n")
	network.waitForPresence(t, presence.SoundOff)
	phone.typeKeys(t, "/resume\n")
	network.waitForPresence(t, presence.Listening)
	phone.typeKeys(t, "*")
	network.native.requirePhoneTone(t)
}

func TestRequiredEncryptionRefusesPlainCallsButNotTheirAlarms(t *testing.T) {
	requireProgram(t, "baresip", "baresip")
	network := startNetwork(t, enableTLS(t, true))
	console := newCaller(t, network.gateway, "*9"+testGroup)
	response := console.sendAuthenticated(sip.INVITE, console.buildOffer())
	require.Equal(t, sip.StatusForbidden, response.StatusCode)
	assert.Contains(t, response.GetHeader("Warning").Value(), "requires TLS")
	gatewaytest.WaitUntil(t, "the servers have the alarm", func() bool {
		alarms, _ := network.cluster.Servers()[0].Admin.ListAlarms(t.Context(), false)
		return len(alarms) == 1
	})

	phone := startBaresip(t, network.gateway.TLSAddress().String()+";transport=tls", "PCMU")
	phone.waitForOutput(t, "200 OK")
	phone.typeKeys(t, "/dial "+testGroup+"\n")
	phone.waitForOutput(t, "488")
}

func TestEncryptedCallTakesOnlyAuthenticPackets(t *testing.T) {
	network := startNetwork(t)
	console := newCaller(t, network.gateway, testGroup)
	offer := strings.Replace(console.buildOffer(), "RTP/AVP 96\r\n",
		"RTP/SAVP 96\r\na=crypto:1 AEAD_AES_128_GCM inline:"+strings.Repeat("A", 38)+"==\r\n", 1)
	require.Equal(t, sip.StatusOK, console.sendAuthenticated(sip.INVITE, offer).StatusCode)
	own, err := media.ParseOffer([]byte(offer))
	require.NoError(t, err)
	encryption, decryption := own.CallerKey.NewContext(), console.answer.CallerKey.NewContext()

	datagram := receiveValue(t, console.audio.datagrams)
	plain, err := decryption.DecryptRTP(nil, datagram, nil)
	require.NoError(t, err)
	assert.True(t, bytes.HasSuffix(plain, floorproxy.SilenceFrame))
	assert.NotEqual(t, plain, datagram[:len(plain)])

	console.acquireFloor()
	frames := createFrames("authentic", 10)
	sendInRealTime(frames, func(frame []byte) {
		packet, _ := rtp.Packet{Header: rtp.Header{
			Version: 2, PayloadType: opusPayloadType, SequenceNumber: console.audioSequence + 1,
		}, Payload: frame}.Marshal()
		console.sendFrame(append([]byte{0xf8}, "a plain packet with the same number"...))
		encrypted, err := encryption.EncryptRTP(nil, packet, nil)
		require.NoError(t, err)
		console.audio.sendDatagram(t, console.answer.AudioAddress, encrypted)
	})
	console.sendFloorMessage(mcptt.FloorRelease)
	var recorded [][]byte
	gatewaytest.WaitUntil(t, "the burst is recorded", func() bool {
		recorded = gatewaytest.FetchPackets(t.Context(), network.native.Handset, testGroup, testUser)
		return len(recorded) > 0
	})
	assert.Equal(t, frames, slices.DeleteFunc(recorded, func(frame []byte) bool { return bytes.Equal(frame, floorproxy.SilenceFrame) }))
}

// The new phone's rollover counter starts at 0, which is the gateway's only for a new SSRC.
func TestTransferWithoutAnOfferStartsANewStream(t *testing.T) {
	console := newCaller(t, startNetwork(t).gateway, testGroup)
	describeSession := func(keyDigit string) string {
		return strings.Replace(console.buildOffer(), "RTP/AVP 96\r\n",
			"RTP/SAVP 96\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:"+strings.Repeat(keyDigit, 40)+"\r\n", 1)
	}
	receiveSSRC := func() uint32 {
		var header rtp.Header
		_, err := header.Unmarshal(receiveValue(t, console.audio.datagrams))
		require.NoError(t, err)
		return header.SSRC
	}
	require.Equal(t, sip.StatusOK, console.sendAuthenticated(sip.INVITE, describeSession("A")).StatusCode)
	previousSSRC := receiveSSRC()
	console.audio = openTestSocket(t)
	console.ackBody = describeSession("B")
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, "").StatusCode)
	require.NotEqual(t, previousSSRC, receiveSSRC())
}

func TestCallerMayKeepOrRestartItsRolloverCounterWithANewKey(t *testing.T) {
	parseKey := func(digit string) media.Key {
		offer, err := media.ParseOffer([]byte("c=IN IP4 192.0.2.2\r\nm=audio 4000 RTP/SAVP 0\r\n" +
			"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + strings.Repeat(digit, 40)))
		require.NoError(t, err)
		return offer.CallerKey
	}
	for counter := range uint32(3) {
		var inbound protection
		requireAuthentic := func(sender *srtp.Context, sequence uint16) {
			packet, err := rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: sequence, SSRC: 7}, Payload: []byte{1}}.Marshal()
			require.NoError(t, err)
			encrypted, err := sender.EncryptRTP(nil, packet, nil)
			require.NoError(t, err)
			require.Equal(t, packet, inbound.decryptPacket(encrypted), "counter %d, sequence %d", counter, sequence)
		}
		first, second := parseKey("A").NewContext(), parseKey("B").NewContext()
		inbound.setKey(parseKey("A"))
		requireAuthentic(first, 65535)
		requireAuthentic(first, 0)
		inbound.setKey(parseKey("B"))
		second.SetROC(7, counter)
		requireAuthentic(second, 1)
		requireAuthentic(second, 2)
	}
}

func TestFailedHandshakeIsLogged(t *testing.T) {
	logged, signalMatch := context.WithCancel(t.Context())
	defer signalMatch()
	credentials := startIsolatedGateway(t).handsets[testUser].credentials
	logger := slog.New(slog.NewTextHandler(matchingLog{"no cipher suite supported", signalMatch}, nil))
	gateway := createGateway(t, credentials, []string{clustertest.ReserveAddress(t)}, logger, enableTLS(t, true))
	runGateway(t, gateway)
	_, err := tls.Dial("tcp", gateway.TLSAddress().String(),
		&tls.Config{MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_RSA_WITH_AES_128_CBC_SHA}})
	require.Error(t, err)
	receiveValue(t, logged.Done())
}
