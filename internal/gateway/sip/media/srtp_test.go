package media

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testKey = "inline:" + strings.Repeat("A", 40)

func buildSecureDescription(protocol string, cryptoValues ...string) []byte {
	description := "c=IN IP4 192.0.2.2\r\nm=audio 4000 " + protocol + " 0\r\n"
	for _, value := range cryptoValues {
		description += "a=crypto:" + value + "\r\n"
	}
	return []byte(description)
}

func TestAnswerHasItsOwnKeyForTheFirstSupportedSuite(t *testing.T) {
	unsupported := []string{
		"1 F8_128_HMAC_SHA1_80 " + testKey, "2 " + offeredSuite + " " + testKey + " UNENCRYPTED_SRTP",
		"3 " + offeredSuite + " " + testKey + "|2^20|256:1", "4 " + offeredSuite + " inline:AAAA",
	}
	_, err := ParseOffer(buildSecureDescription(secureProtocol, unsupported...))
	require.Error(t, err)
	plain, err := ParseOffer(buildSecureDescription(plainProtocol, unsupported...))
	require.NoError(t, err)
	assert.NotContains(t, string(plain.BuildAnswer(testOrigin)), "crypto")

	body := buildSecureDescription(secureProtocol, append(unsupported, "5 AES_CM_128_HMAC_SHA1_32 "+testKey+"|2^31")...)
	offer, err := ParseOffer(body)
	require.NoError(t, err)
	answer := string(offer.BuildAnswer(testOrigin))
	assert.Regexp(t, `(?s)m=audio \d+ RTP/SAVP 0.*a=crypto:5 AES_CM_128_HMAC_SHA1_32 inline:\S{40}\r`, answer)
	assert.NotContains(t, answer, testKey)

	refresh, _ := ParseOffer(body)
	refresh.KeepKey(offer.Session)
	assert.Equal(t, answer, string(refresh.BuildAnswer(testOrigin)))
	transfer, _ := ParseOffer([]byte(strings.ReplaceAll(string(body), "AAAA", "BBBB")))
	transfer.KeepKey(offer.Session)
	assert.NotEqual(t, offer.GatewayKey, transfer.GatewayKey)
}

func TestAnswerToTheGatewaysKey(t *testing.T) {
	for _, isRequired := range []bool{false, true} {
		offer := NewFirstOffer()
		offer.OfferEncryption(isRequired)
		answer, err := offer.ParseAnswer(buildSecureDescription(offer.audio.protocol, "1 "+offeredSuite+" "+testKey))
		require.NoError(t, err)
		assert.True(t, answer.IsEncrypted())
		assert.Equal(t, offer.GatewayKey, answer.GatewayKey)
		assert.Equal(t, offer.describeKey(), answer.NewNextOffer().describeKey())

		_, err = offer.ParseAnswer(buildSecureDescription(offer.audio.protocol, "1 AES_CM_128_HMAC_SHA1_32 "+testKey))
		assert.Error(t, err)
		if answer, err = offer.ParseAnswer(buildSecureDescription(plainProtocol)); isRequired {
			assert.Error(t, err)
		} else {
			assert.Zero(t, answer.GatewayKey)
		}
	}
}

func TestEachFormOfASecureOfferIsAnswered(t *testing.T) {
	crypto, secondKey := "1 "+offeredSuite+" "+testKey, strings.ReplaceAll(testKey, "A", "B")
	for name, body := range map[string][]byte{
		"MKI":                buildSecureDescription(secureProtocol, crypto+"|2^20|258:4"),
		"two keys":           buildSecureDescription(secureProtocol, crypto+"|1:1;"+secondKey+"|2:1"),
		"plain RTCP":         buildSecureDescription(secureProtocol, crypto+" UNENCRYPTED_SRTCP"),
		"optional parameter": buildSecureDescription(secureProtocol, crypto+" -VENDOR=1 WSH=64"),
		"feedback":           buildSecureDescription(secureProtocol+"F", crypto),
		"plain stream first": append(buildSecureDescription(plainProtocol), buildSecureDescription(secureProtocol, crypto)...),
	} {
		offer, err := ParseOffer(body)
		require.NoError(t, err, name)
		require.True(t, offer.IsEncrypted(), name)
		assert.Equal(t, name == "plain RTCP", strings.Contains(string(offer.BuildAnswer(testOrigin)), "UNENCRYPTED_SRTCP"), name)
		packet := []byte{0x80, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 7, 'a'}
		encrypted, err := offer.CallerKey.NewContext().EncryptRTP(nil, packet, nil)
		require.NoError(t, err, name)
		assert.Equal(t, name == "MKI", strings.HasPrefix(string(encrypted[len(packet):]), "\x00\x00\x01\x02"), name)
	}
}
