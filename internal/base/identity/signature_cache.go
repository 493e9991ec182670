package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// cachedSignatureCount covers the pages that connect to one server within seconds.
const cachedSignatureCount = 8192

// validSignatures has the hashes of recently verified certificate signatures, each at the index that it selects. A
// server checks a page's certificate in its gateway, its handshake and its admin API, and each of the gateway's
// handsets checks the server's. The cache says nothing about trust, expiry or revocation.
var validSignatures struct {
	sync.Mutex
	hashes [cachedSignatureCount][sha256.Size]byte
}

// verifyCached is ed25519.Verify. It is safe for concurrent use.
func verifyCached(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false // The hash has no separators.
	}
	hash := sha256.Sum256(slices.Concat(key, signature, message))
	cached := &validSignatures.hashes[binary.BigEndian.Uint32(hash[:])%cachedSignatureCount]
	validSignatures.Lock()
	isCached := *cached == hash
	if validSignatures.Unlock(); isCached {
		return true
	}
	if !ed25519.Verify(key, message, signature) {
		return false
	}
	validSignatures.Lock()
	defer validSignatures.Unlock()
	*cached = hash
	return true
}
