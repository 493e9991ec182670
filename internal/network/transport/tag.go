package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
)

const (
	tagKeySize  = 16
	tagKeyLabel = "ringtalk relay tag"
)

// TagKey is a key that only the two sides of a session have.
type TagKey struct {
	cipher cipher.Block
	// buffer belongs to the endpoint, and saves an allocation per tag.
	buffer *[32]byte
}

// GetTagKey returns the session's TagKey. It survives rekeying, and changes only when the accepting
// side restarts, so that side may retain it.
func (s *Session) GetTagKey() TagKey {
	if s.tagCipher == nil {
		key := mustSucceed(hkdf.Key(sha256.New, s.dialSecret[:], s.acceptorInstanceID[:], tagKeyLabel, tagKeySize))
		s.tagCipher = mustSucceed(aes.NewCipher(key))
	}
	return TagKey{s.tagCipher, &s.endpoint.tagBuffer}
}

// ComputeTag returns the AES-128 CBC-MAC (ISO/IEC 9797-1, algorithm 1) of digest. That MAC is secure
// only because all inputs under one key have the same length.
func (k TagKey) ComputeTag(digest [32]byte) [16]byte {
	*k.buffer = digest
	state, lastBlock := k.buffer[:aes.BlockSize], k.buffer[aes.BlockSize:]
	k.cipher.Encrypt(state, state)
	subtle.XORBytes(state, state, lastBlock)
	k.cipher.Encrypt(state, state)
	return [16]byte(state)
}
