package machine

import (
	"crypto/cipher"
	"net/netip"
)

// The sizes of an Encryption's nonce and authentication tag, in bytes.
const (
	NonceSize   = 12
	AuthTagSize = 16
)

// Encryption is all that sealing one datagram requires, so that another goroutine can do it.
type Encryption struct {
	// Cipher is safe for concurrent use. Nil leaves the datagram as it is.
	Cipher cipher.AEAD
	Nonce  [NonceSize]byte
	// HeaderSize is the number of leading bytes that are authenticated but not encrypted.
	HeaderSize uint8
}

// Seal encrypts datagram in place, provided that it has capacity for the authentication tag.
func (e *Encryption) Seal(datagram []byte) []byte {
	if e.Cipher == nil {
		return datagram
	}
	header, plaintext := datagram[:e.HeaderSize], datagram[e.HeaderSize:]
	return e.Cipher.Seal(header, e.Nonce[:], plaintext, header)
}

// ComputeSealedSize returns the length of the result of Seal.
func (e *Encryption) ComputeSealedSize(datagram []byte) int {
	if e.Cipher == nil {
		return len(datagram)
	}
	return len(datagram) + AuthTagSize
}

// EncryptingSender is a Sender that can take the encryption off the machine's goroutine.
type EncryptingSender interface {
	// SendPlaintext is SendDatagram of the sealed datagram. It may modify datagram, and retains
	// neither argument.
	SendPlaintext(destination netip.AddrPort, datagram []byte, encryption *Encryption)
}
