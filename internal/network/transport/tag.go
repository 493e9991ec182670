package transport

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
)

const tagKeyLabel = "ringtalk relay tag 2"

// TagKey is a key that only the two sides of a session have.
type TagKey struct {
	mac hash.Hash
	// buffer belongs to the endpoint, and saves an allocation per tag.
	buffer *[sha256.Size]byte
}

// GetTagKey returns the session's TagKey. It survives rekeying, and changes only when the accepting
// side restarts, so that side may retain it.
func (s *Session) GetTagKey() TagKey {
	if s.tagMAC == nil {
		key := mustSucceed(hkdf.Key(sha256.New, s.dialSecret[:], s.acceptorInstanceID[:], tagKeyLabel, sha256.Size))
		s.tagMAC = hmac.New(sha256.New, key)
	}
	return TagKey{s.tagMAC, &s.endpoint.tagBuffer}
}

// ComputeTag returns the first 16 bytes of the HMAC-SHA-256 of digest.
func (k TagKey) ComputeTag(digest [sha256.Size]byte) [16]byte {
	*k.buffer = digest
	k.mac.Reset()
	k.mac.Write(k.buffer[:])
	return [16]byte(k.mac.Sum(k.buffer[:0]))
}
