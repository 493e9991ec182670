package media

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/srtp/v3"
)

// This file negotiates SRTP with keys in the SDP (RFC 4568).

const (
	plainProtocol, secureProtocol = "RTP/AVP", "RTP/SAVP"
	// offeredSuite is the one that every implementation has.
	offeredSuite = "AES_CM_128_HMAC_SHA1_80"
	// replayWindowSize exceeds maxMisorder.
	replayWindowSize   = 128
	plainRTCPParameter = " UNENCRYPTED_SRTCP"
	// maxKeyCount bounds the master keys of one attribute. maxIdentifierSize is that of RFC 4568, section 6.1.
	maxKeyCount, maxIdentifierSize = 16, 128
)

var (
	profiles = map[string]srtp.ProtectionProfile{
		offeredSuite:              srtp.ProtectionProfileAes128CmHmacSha1_80,
		"AES_CM_128_HMAC_SHA1_32": srtp.ProtectionProfileAes128CmHmacSha1_32,
		"AEAD_AES_128_GCM":        srtp.ProtectionProfileAeadAes128Gcm,
		"AEAD_AES_256_GCM":        srtp.ProtectionProfileAeadAes256Gcm,
	}
	// cryptoPattern matches the keys, and then the session parameters that change no RTP packet. It excludes the others,
	// such as UNENCRYPTED_SRTP.
	cryptoPattern = regexp.MustCompile(
		`^(\d{1,9})\s+(\w+)\s+(\S+)((?:\s+(?:WSH=\d+|KDR=0|FEC_ORDER=\w+|UNENCRYPTED_SRTCP|-\S*))*)\s*$`)
	// keyPattern matches one key with an optional lifetime, and an optional master key identifier (MKI) with its size.
	keyPattern = regexp.MustCompile(`^inline:([\w+/]+)=*(?:\|(?:2\^)?\d+)?(?:\|(\d{1,309}):(\d{1,3}))?$`)
)

// Key protects one direction of a call's audio. The zero value means plain RTP.
type Key struct {
	suite string
	// material has each master key followed by its master salt. identifiers has their MKIs, which are of one size. It is
	// empty for a single key without one.
	material, identifiers string
	// hasPlainRTCP is the parameter UNENCRYPTED_SRTCP, which an answer repeats. The gateway exchanges no reports.
	hasPlainRTCP bool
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
	return Key{suite: suite, material: string(material)}
}

// NewContext returns the state for encrypting or for decrypting with k, or nil for plain RTP. A key must encrypt with
// only one context.
func (k Key) NewContext() *srtp.Context {
	if k == (Key{}) {
		return nil
	}
	context, err := k.createContext()
	if err != nil {
		panic(err) // findKey has checked the key.
	}
	return context
}

func (k Key) createContext() (context *srtp.Context, err error) {
	keySize, saltSize := getKeySizes(k.suite)
	keys := slices.Collect(slices.Chunk([]byte(k.material), keySize+saltSize))
	identifierSize := len(k.identifiers) / len(keys)
	for index, key := range keys {
		identifier := []byte(k.identifiers[index*identifierSize:][:identifierSize])
		if index == 0 {
			context, err = srtp.CreateContext(key[:keySize], key[keySize:], profiles[k.suite],
				srtp.SRTPReplayProtection(replayWindowSize), srtp.MasterKeyIndicator(identifier))
		} else {
			err = context.AddCipherForMKI(identifier, key[:keySize], key[keySize:])
		}
		if err != nil {
			return nil, err
		}
	}
	return context, nil
}

// findKey returns the first supported crypto attribute, or the zero key.
func (s *stream) findKey() (tag string, key Key) {
	for _, attribute := range s.attributes {
		if match := cryptoPattern.FindStringSubmatch(attribute.Value); match != nil && attribute.Key == "crypto" {
			if key, isValid := parseKeys(strings.ToUpper(match[2]), match[3]); isValid {
				key.hasPlainRTCP = strings.Contains(match[4], plainRTCPParameter)
				return match[1], key
			}
		}
	}
	return "", Key{}
}

// parseKeys takes the key-params of RFC 4568, section 9.1.
func parseKeys(suite, text string) (key Key, isValid bool) {
	keySize, saltSize := getKeySizes(suite)
	key.suite = suite
	for index, parameter := range strings.Split(text, ";") {
		match := keyPattern.FindStringSubmatch(parameter)
		if match == nil || keySize == 0 || index >= maxKeyCount {
			return Key{}, false
		}
		material, err := base64.RawStdEncoding.DecodeString(match[1])
		identifier, _ := new(big.Int).SetString(cmp.Or(match[2], "0"), 10) // The pattern admits only digits.
		size, _ := strconv.Atoi(cmp.Or(match[3], "0"))
		if err != nil || len(material) != keySize+saltSize || size > maxIdentifierSize || identifier.BitLen() > 8*size ||
			len(key.identifiers) != index*size {
			return Key{}, false
		}
		key.material += string(material)
		key.identifiers += string(identifier.FillBytes(make([]byte, size)))
	}
	_, err := key.createContext()
	return key, err == nil
}

// hasProtocol also matches the variant of protocol with feedback (RFC 4585), which is optional for the gateway.
func (s *stream) hasProtocol(protocol string) bool {
	return strings.EqualFold(s.protocol, protocol) || strings.EqualFold(s.protocol, protocol+"F")
}

// isSupportedAudio accepts RTP/AVP with or without a key (RFC 8643), and RTP/SAVP with one.
func (s *stream) isSupportedAudio() bool {
	return s.kind == "audio" && (s.hasProtocol(plainProtocol) || s.hasProtocol(secureProtocol) && s.hasKey())
}

func (s *stream) hasKey() bool {
	_, key := s.findKey()
	return key != Key{}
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
	case o.IsEncrypted() || offer.audio.hasProtocol(secureProtocol):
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
	attribute := fmt.Sprintf("a=crypto:%s %s inline:%s", o.keyTag, o.GatewayKey.suite, material)
	if o.CallerKey.hasPlainRTCP {
		attribute += plainRTCPParameter
	}
	return []string{attribute}
}
