package transport

import (
	"bytes"
	"crypto/ecdh"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"ringtalk/internal/base/identity"
)

// newHandshakeState starts Noise_XX_25519_AESGCM_SHA256. The prologue is the versioned header of
// the initiation, which the handshake thereby authenticates.
func (e *Endpoint) newHandshakeState(isInitiator bool, prologue []byte) *noise.HandshakeState {
	static := e.config.Credentials.PrivateKey
	return mustSucceed(noise.NewHandshakeState(noise.Config{
		CipherSuite:   e.newCipherSuite(static),
		Random:        e.env.Entropy,
		Pattern:       noise.HandshakeXX,
		Initiator:     isInitiator,
		Prologue:      prologue,
		StaticKeypair: exportKeypair(static),
	}))
}

func (e *Endpoint) newCipherSuite(static *ecdh.PrivateKey) noise.CipherSuite {
	if stub := e.env.CryptographyStub; stub != nil {
		return stub.NewCipherSuite(static.PublicKey().Bytes())
	}
	return noise.NewCipherSuite(&keyAgreement{DHFunc: noise.DH25519, static: static},
		noise.CipherAESGCM, noise.HashSHA256)
}

// keyAgreement is noise.DH25519 for one handshake, with the private keys kept in parsed form.
// Parsing a key derives its public key, which doubles the cost of each noise.DH25519 operation.
type keyAgreement struct {
	noise.DHFunc
	static, ephemeral *ecdh.PrivateKey
}

func (a *keyAgreement) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	a.ephemeral = mustSucceed(identity.GenerateKey(entropy))
	return exportKeypair(a.ephemeral), nil
}

func (a *keyAgreement) DH(privateKey, publicKey []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(privateKey, a.static.Bytes()) == 1 {
		return a.static.ECDH(remote)
	}
	return a.ephemeral.ECDH(remote)
}

func exportKeypair(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}

func (e *Endpoint) verifyCertificate(certificate identity.Certificate) error {
	if e.env.CryptographyStub != nil {
		return certificate.CheckExpiry(e.env.WallClock())
	}
	return e.config.Credentials.VerifyPeer(certificate, e.env.WallClock())
}

// verifyPeer checks the certificate of a peer that has proved possession of staticKey.
func (e *Endpoint) verifyPeer(encodedCertificate, staticKey []byte) (identity.Identity, error) {
	certificate, err := identity.ParseCertificate(encodedCertificate)
	if err != nil {
		return identity.Identity{}, err
	}
	if !bytes.Equal(certificate.PublicKey.HandshakeKey(), staticKey) {
		return identity.Identity{}, fmt.Errorf("%w: the handshake key is not the key of %s %q",
			identity.ErrUntrusted, certificate.Kind, certificate.Name)
	}
	if err := e.verifyCertificate(certificate); err != nil {
		return identity.Identity{}, err
	}
	if e.config.Authorize != nil {
		if err := e.config.Authorize(certificate.Identity); errors.Is(err, identity.ErrRevoked) {
			return identity.Identity{}, err
		} else if err != nil {
			return identity.Identity{}, fmt.Errorf("%w: %w", ErrUnauthorized, err)
		}
	}
	return certificate.Identity, nil
}
