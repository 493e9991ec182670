package media

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"github.com/pion/srtp/v3"
)

// This file negotiates SRTP with keys in the SDP (RFC 4568).

const (
	plainProtocol, secureProtocol = "RTP/AVP", "RTP/SAVP"
	// offeredSuite is the one that every implementation has.
	offeredSuite = "AES_CM_128_HMAC_SHA1_80"
	// replayWindowSize exceeds maxMisorder.
	replayWindowSize = 128
)

var (
	profiles = map[string]srtp.ProtectionProfile{
		offeredSuite:              srtp.ProtectionProfileAes128CmHmacSha1_80,
		"AES_CM_128_HMAC_SHA1_32": srtp.ProtectionProfileAes128CmHmacSha1_32,
		"AEAD_AES_128_GCM":        srtp.ProtectionProfileAeadAes128Gcm,
		"AEAD_AES_256_GCM":        srtp.ProtectionProfileAeadAes256Gcm,
	}
	// cryptoPattern matches one key with an optional lifetime. It excludes a key index, and every parameter that
	// changes the packets, such as UNENCRYPTED_SRTP.
	cryptoPattern = regexp.MustCompile(`^(\d{1,9})\s+(\w+)\s+inline:([\w+/]+)=*(?:\|(?:2\^)?\d+)?(?:\s+WSH=\d+)?\s*$`)
)

// Key protects one direction of a call's audio. The zero value means plain RTP.
type Key struct {
	suite string
	// material is the master key followed by the master salt.
	material string
}

func getKeySizes(suite string) (keySize, saltSize int) {
	keySize, _ = profiles[suite].KeyLen() // Both are zero for an unknown suite.
	saltSize, _ = profiles[suite].SaltLen()
	return keySize, saltSize
}

func generateKey(suite string) Key {
	keySize, saltSize := getKeySizes(suite)
	material := make([]byte, keySize+saltSize)
	_, _ = rand.Read(material) // It never fails.
	return Key{suite, string(material)}
}

// NewContext returns the state for encrypting or for decrypting with k, or nil for plain RTP. A key must encrypt with
// only one context.
func (k Key) NewContext() *srtp.Context {
	if k == (Key{}) {
		return nil
	}
	keySize, _ := getKeySizes(k.suite)
	context, err := srtp.CreateContext([]byte(k.material[:keySize]), []byte(k.material[keySize:]), profiles[k.suite],
		srtp.SRTPReplayProtection(replayWindowSize))
	if err != nil {
		panic(err) // Every Key has the size of its suite.
	}
	return context
}

// findKey returns the first supported crypto attribute, or the zero key.
func (s *stream) findKey() (tag string, key Key) {
	for _, attribute := range s.attributes {
		if match := cryptoPattern.FindStringSubmatch(attribute.Value); match != nil && attribute.Key == "crypto" {
			suite := strings.ToUpper(match[2])
			material, err := base64.RawStdEncoding.DecodeString(match[3])
			if keySize, saltSize := getKeySizes(suite); err == nil && keySize > 0 && len(material) == keySize+saltSize {
				return match[1], Key{suite, string(material)}
			}
		}
	}
	return "", Key{}
}

// isSupportedAudio accepts RTP/AVP with or without a key (RFC 8643), and RTP/SAVP with one.
func (s *stream) isSupportedAudio() bool {
	_, key := s.findKey()
	return s.kind == "audio" &&
		(strings.EqualFold(s.protocol, plainProtocol) || strings.EqualFold(s.protocol, secureProtocol) && key != Key{})
}

// IsEncrypted reports whether the caller's audio uses SRTP.
func (s *Session) IsEncrypted() bool { return s.CallerKey != Key{} }

// KeepKey reuses the gateway's key of previous if the caller has kept its own. Another caller, as after a transfer,
// does not know how often the sequence number has wrapped, and gets a new key.
func (s *Session) KeepKey(previous Session) {
	if s.CallerKey == previous.CallerKey && s.IsEncrypted() {
		s.GatewayKey = previous.GatewayKey
	}
}

// OfferEncryption adds a key to the result of NewFirstOffer. Unless isRequired, the caller may answer without one.
func (o *Offer) OfferEncryption(isRequired bool) {
	if o.keyTag, o.GatewayKey = "1", generateKey(offeredSuite); isRequired {
		o.audio.protocol = secureProtocol
	}
}

// DeclineFloorControl makes the caller use keys, because MCPTT's messages are not encrypted.
func (o *Offer) DeclineFloorControl() {
	o.floor, o.FloorAddress = nil, Session{}.FloorAddress
}

// acceptAnswerKey keeps the gateway's key of offer.
func (o *Offer) acceptAnswerKey(offer *Offer) error {
	switch {
	case o.IsEncrypted() && o.CallerKey.suite == offer.GatewayKey.suite:
		o.GatewayKey = offer.GatewayKey
	case offer.GatewayKey == Key{}:
		o.CallerKey, o.GatewayKey = Key{}, Key{}
	case o.IsEncrypted() || strings.EqualFold(offer.audio.protocol, secureProtocol):
		return fmt.Errorf("the answer has no key for %s", offer.GatewayKey.suite)
	}
	o.audio.protocol = offer.audio.protocol
	return nil
}

func (o *Offer) describeKey() []string {
	if o.GatewayKey == (Key{}) {
		return nil
	}
	material := base64.StdEncoding.EncodeToString([]byte(o.GatewayKey.material))
	return []string{fmt.Sprintf("a=crypto:%s %s inline:%s", o.keyTag, o.GatewayKey.suite, material)}
}
