package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"

	"github.com/flynn/noise"

	"ringtalk/internal/base/machine"
)

const (
	// rekeyCounter is the datagram count, in either direction, at which the dialer repeats the handshake.
	rekeyCounter = 1 << 28
	// maxCounter is the datagram count at which keys stop sending, so that no nonce repeats.
	maxCounter = math.MaxUint32
)

// sessionKeys is the result of one handshake.
type sessionKeys struct {
	sendCipher    cipher.AEAD
	sendCounter   uint32
	remoteIndex   uint32
	localIndex    uint32
	session       *Session
	receiveCipher cipher.AEAD
	replay        replayWindow
}

func (e *Endpoint) newSessionKeys(localIndex, remoteIndex uint32, send, receive *noise.CipherState) *sessionKeys {
	return &sessionKeys{
		localIndex: localIndex, remoteIndex: remoteIndex,
		sendCipher: e.newCipher(send), receiveCipher: e.newCipher(receive),
	}
}

// newCipher returns the same cipher as state.Cipher, which allocates a nonce for each datagram.
func (e *Endpoint) newCipher(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	if stub := e.env.CryptographyStub; stub != nil {
		return stub.NewCipher(key)
	}
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(key[:]))))
}

// mustSucceed unwraps the result of a call whose failure does not depend on any peer's input.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("transport: %w", err))
	}
	return value
}

// sendEncrypted fills in the first dataHeaderSize bytes of buffer, and sends it under keys. The
// buffer must have capacity for the authentication tag.
func (e *Endpoint) sendEncrypted(destination netip.AddrPort, keys *sessionKeys, packetType packetType, buffer []byte) {
	header := binary.BigEndian.AppendUint32(appendPrefix(buffer[:0], packetType, keys.remoteIndex), keys.sendCounter)
	keys.sendCounter++
	e.encryption.Cipher, e.encryption.HeaderSize = keys.sendCipher, dataHeaderSize
	setNonce(&e.encryption.Nonce, header)
	if e.encryptingSender == nil || e.detours.findSender(destination) != nil {
		e.sendDatagram(destination, e.encryption.Seal(buffer))
		return
	}
	e.stats.countSent(len(buffer) + authTagSize)
	e.chargeDatagram(destination, buffer)
	e.encryptingSender.SendPlaintext(destination, buffer, &e.encryption)
}

// setNonce copies the counter of a data packet's header to the end of nonce.
func setNonce(nonce *[machine.NonceSize]byte, header []byte) {
	copy(nonce[machine.NonceSize-counterSize:], header[prefixSize:])
}

// open decrypts datagram in place.
func (k *sessionKeys) open(
	nonce *[machine.NonceSize]byte, datagram []byte,
) (counter uint32, plaintext []byte, err error) {
	header, ciphertext := datagram[:dataHeaderSize], datagram[dataHeaderSize:]
	setNonce(nonce, header)
	plaintext, err = k.receiveCipher.Open(ciphertext[:0], nonce[:], ciphertext, header)
	return binary.BigEndian.Uint32(header[prefixSize:]), plaintext, err
}

// installKeys makes keys the newest keys. The keys now used for sending remain valid for datagrams
// in flight; any others are discarded.
func (s *Session) installKeys(keys *sessionKeys) {
	retained := s.sendKeys
	s.discardKeys()
	keys.session = s
	s.newestKeys, s.previousKeys, s.sendKeys = keys, retained, keys
	s.endpoint.keysByIndex[keys.localIndex] = keys
	if retained != nil {
		s.endpoint.keysByIndex[retained.localIndex] = retained
	}
}

func (s *Session) discardPreviousKeys() {
	if s.previousKeys != nil {
		delete(s.endpoint.keysByIndex, s.previousKeys.localIndex)
		s.previousKeys = nil
	}
}

func (s *Session) discardKeys() {
	s.discardPreviousKeys()
	if s.newestKeys != nil {
		delete(s.endpoint.keysByIndex, s.newestKeys.localIndex)
	}
	s.newestKeys, s.sendKeys = nil, nil
}
