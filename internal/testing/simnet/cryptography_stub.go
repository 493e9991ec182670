package simnet

import (
	"bytes"
	"crypto/cipher"
	"crypto/subtle"
	"errors"
	"io"

	"github.com/flynn/noise"
)

// The sizes are those of X25519 and AES-GCM.
const (
	stubKeySize   = 32
	stubNonceSize = 12
	stubTagSize   = 16
)

var (
	realCipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)
	errWrongKey     = errors.New("the tag belongs to another key")
)

// cryptographyStub implements machine.CryptographyStub. It protects nothing, but messages keep their
// sizes, and one under the wrong key is still rejected.
type cryptographyStub struct{}

func (cryptographyStub) NewCipherSuite(staticPublicKey []byte) noise.CipherSuite {
	return &stubCipherSuite{CipherSuite: realCipherSuite, static: staticPublicKey}
}

func (cryptographyStub) NewCipher(key [stubKeySize]byte) cipher.AEAD { return stubCipher(key[:]) }

// stubCipherSuite serves one handshake. A shared secret is the XOR of the two public keys.
type stubCipherSuite struct {
	noise.CipherSuite
	static, ephemeral []byte
}

func (s *stubCipherSuite) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	s.ephemeral = make([]byte, stubKeySize)
	_, err := io.ReadFull(entropy, s.ephemeral)
	return noise.DHKey{Private: s.ephemeral, Public: s.ephemeral}, err
}

func (s *stubCipherSuite) DH(privateKey, remotePublicKey []byte) ([]byte, error) {
	publicKey, secret := s.static, make([]byte, stubKeySize)
	if bytes.Equal(privateKey, s.ephemeral) {
		publicKey = s.ephemeral
	}
	subtle.XORBytes(secret, publicKey, remotePublicKey)
	return secret, nil
}

func (*stubCipherSuite) Cipher(key [stubKeySize]byte) noise.Cipher { return stubCipher(key[:]) }

// stubCipher is the start of a key, which it appends to the plaintext as the tag.
type stubCipher [stubTagSize]byte

func (stubCipher) NonceSize() int { return stubNonceSize }

func (stubCipher) Overhead() int { return stubTagSize }

func (c stubCipher) Seal(output, _, plaintext, _ []byte) []byte {
	return append(append(output, plaintext...), c[:]...)
}

func (c stubCipher) Open(output, _, ciphertext, _ []byte) ([]byte, error) {
	plaintext, hasTag := bytes.CutSuffix(ciphertext, c[:])
	if !hasTag {
		return nil, errWrongKey
	}
	return append(output, plaintext...), nil
}

func (c stubCipher) Encrypt(output []byte, _ uint64, _, plaintext []byte) []byte {
	return c.Seal(output, nil, plaintext, nil)
}

func (c stubCipher) Decrypt(output []byte, _ uint64, _, ciphertext []byte) ([]byte, error) {
	return c.Open(output, nil, ciphertext, nil)
}
