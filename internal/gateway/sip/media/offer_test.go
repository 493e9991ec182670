package media

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var testOrigin = Origin{SessionID: 5, Version: 1, Address: netip.MustParseAddr("127.0.0.1"), AudioPort: 20000, FloorPort: 20001}

var consoleOffer = buildOffer(
	"m=video 3000 RTP/AVP 31",
	"m=audio 4000 RTP/AVP 8 96 101 102",
	"a=rtpmap:96 OPUS/48000/2", "a=rtpmap:101 telephone-event/8000", "a=rtpmap:102 telephone-event/48000",
	"m=application 4002 udp MCPTT", "c=IN IP4 127.0.0.3", "a=fmtp:MCPTT mc_queueing;mc_priority=5")

func buildOffer(lines ...string) []byte {
	return []byte("v=0\r\no=- 1 1 IN IP4 127.0.0.2\r\ns=-\r\nc=IN IP4 127.0.0.2\r\nt=0 0\r\n" + strings.Join(lines, "\r\n") + "\r\n")
}

func TestAnswerPrefersOpusAndKeepsStreamOrder(t *testing.T) {
	offer, err := ParseOffer(consoleOffer)
	require.NoError(t, err)
	require.Equal(t, Session{
		Codec: Opus, PayloadType: 96, CallerSends: true, CallerReceives: true, SupportsQueueing: true,
		MaxFloorPriority: 5,
		UplinkEncodings: map[uint8]string{
			0: PCMU.Name, 8: PCMA.Name, 13: "cn/8000", 96: Opus.Name, 101: "telephone-event/8000",
			102: "telephone-event/48000",
		},
		AudioAddress: netip.MustParseAddrPort("127.0.0.2:4000"),
		FloorAddress: netip.MustParseAddrPort("127.0.0.3:4002"),
	}, offer.Session)
	require.Regexp(t, `(?s)m=video 0 RTP/AVP 31\r\nm=audio 20000 RTP/AVP 96 102\r\n.*a=sendrecv\r\n`+
		`m=application 20001 udp MCPTT\r\na=fmtp:MCPTT mc_queueing;mc_priority=5\r\n$`, string(offer.BuildAnswer(testOrigin)))
}

func TestAnswerMirrorsDirection(t *testing.T) {
	for offered, expected := range map[string]string{
		"a=sendonly": "a=recvonly", "a=recvonly": "a=sendonly", "a=inactive": "a=inactive", "c=IN IP4 0.0.0.0": "a=recvonly",
	} {
		offer, err := ParseOffer(buildOffer("m=audio 4000 RTP/AVP 0", offered))
		require.NoError(t, err)
		require.Contains(t, string(offer.BuildAnswer(testOrigin)), expected)
	}
}

func TestOfferWithoutUsableAudioIsRejected(t *testing.T) {
	for _, stream := range []string{
		"m=audio 4000 RTP/AVP 9", "m=audio 4000 RTP/SAVP 0", "m=audio 0 RTP/AVP 0", "m=audio 4000 RTP/AVP 0\r\nc=IN IP4 224.0.0.9", "x",
	} {
		_, err := ParseOffer(buildOffer(stream))
		require.Error(t, err, stream)
	}
}

func FuzzParseOffer(f *testing.F) {
	f.Add(consoleOffer)
	f.Fuzz(func(t *testing.T, body []byte) {
		if offer, err := ParseOffer(body); err == nil {
			require.Contains(t, string(offer.BuildAnswer(testOrigin)), offer.Codec.Name)
		}
	})
}

func TestUnknownStreamsAreDeclined(t *testing.T) {
	for _, other := range []string{
		"image %d udptl t38", "video %d UDP/TLS/RTP/SAVPF 97", "control %d tcp x", "audio %d RTP/SAVP 0",
	} {
		offer, err := ParseOffer(buildOffer("m="+fmt.Sprintf(other, 4002), "b=RS:0", "m=audio 4000 RTP/AVP 0"))
		require.NoError(t, err, other)
		require.Contains(t, string(offer.BuildAnswer(testOrigin)), "m="+fmt.Sprintf(other, 0)+"\r\nm=audio 20000 RTP/AVP 0\r\n")
	}
}

func TestIrregularOfferIsAccepted(t *testing.T) {
	offer, err := ParseOffer([]byte("v=0\no=Desk Phone 1 1 IN IP4 127.0.0.2\ns=\nt=0 0\nc=IN IP4 127.0.0.2\nb=XY:1\n\n" +
		"m=audio 4000 RTP/AVP 8 \na=ptime:20"))
	require.NoError(t, err)
	require.Equal(t, PCMA, offer.Codec)
}

func TestAnswerSelectsItsFirstCodecAndOfferedPayloadTypes(t *testing.T) {
	answer, err := NewFirstOffer().ParseAnswer(buildOffer("m=audio 4000 RTP/AVP 8 0"))
	require.NoError(t, err)
	require.Equal(t, PCMA, answer.Codec)
	require.Equal(t, []string{PCMU.Name, PCMA.Name}, []string{answer.UplinkEncodings[0], answer.UplinkEncodings[8]})

	answer, err = NewFirstOffer().ParseAnswer(
		buildOffer("m=audio 4000 RTP/AVP 107 97", "a=rtpmap:107 opus/48000", "a=rtpmap:97 telephone-event/8000"))
	require.NoError(t, err)
	require.EqualValues(t, 107, answer.PayloadType)
	require.Equal(t, []string{Opus.Name, Opus.Name}, []string{answer.UplinkEncodings[96], answer.UplinkEncodings[107]})
	require.True(t, answer.IsTelephoneEvent(97) && answer.IsTelephoneEvent(101) && answer.IsTelephoneEvent(102))

	answer, err = NewFirstOffer().ParseAnswer(buildOffer("m=audio 4000 RTP/AVP 96"))
	require.NoError(t, err)
	require.Equal(t, Opus, answer.Codec)
}
