package mumble

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"fmt"
)

// datagramHeaderSize covers the low byte of the nonce and three bytes of the tag.
const datagramHeaderSize = 4

type block = [aes.BlockSize]byte

// datagramCipher is one direction of Mumble's OCB2-AES128 datagram encryption. OCB2 is broken as a
// cipher; it is here only because mumble-server accepts nothing else.
type datagramCipher struct {
	aes   cipher.Block
	nonce block
}

func newDatagramCipher(key, nonce []byte) (*datagramCipher, error) {
	if len(nonce) != aes.BlockSize {
		return nil, fmt.Errorf("nonce has %d bytes, expected %d", len(nonce), aes.BlockSize)
	}
	blockCipher, err := aes.NewCipher(key)
	return &datagramCipher{aes: blockCipher, nonce: block(nonce)}, err
}

func (c *datagramCipher) sealDatagram(plaintext []byte) []byte {
	incrementNonce(&c.nonce)
	datagram := append(make([]byte, datagramHeaderSize), plaintext...)
	tag := c.transformText(datagram[datagramHeaderSize:], c.nonce, true)
	datagram[0] = c.nonce[0]
	copy(datagram[1:datagramHeaderSize], tag[:])
	return datagram
}

// openDatagram decrypts datagram in place. It tolerates up to 255 lost datagrams, and no reordering.
func (c *datagramCipher) openDatagram(datagram []byte) (plaintext []byte, isAuthentic bool) {
	if len(datagram) <= datagramHeaderSize {
		return nil, false
	}
	nonce := c.nonce
	for incrementNonce(&nonce); nonce[0] != datagram[0]; {
		incrementNonce(&nonce)
	}
	plaintext = datagram[datagramHeaderSize:]
	tag := c.transformText(plaintext, nonce, false)
	if subtle.ConstantTimeCompare(tag[:datagramHeaderSize-1], datagram[1:datagramHeaderSize]) == 0 {
		return nil, false
	}
	c.nonce = nonce
	return plaintext, true
}

// transformText encrypts or decrypts text in place and returns the authentication tag.
func (c *datagramCipher) transformText(text []byte, nonce block, isEncrypting bool) block {
	// One allocation: the blocks escape through the cipher.Block interface.
	state := &struct{ offset, checksum, pad block }{offset: nonce}
	offset, checksum, pad := state.offset[:], state.checksum[:], state.pad[:]
	transformBlock := c.aes.Decrypt
	if isEncrypting {
		transformBlock = c.aes.Encrypt
	}
	c.aes.Encrypt(offset, offset)
	for isLast := false; !isLast; {
		isLast = len(text) <= aes.BlockSize
		part := text[:min(len(text), aes.BlockSize)]
		text = text[len(part):]
		state.offset = doubleBlock(state.offset)
		if isEncrypting {
			subtle.XORBytes(checksum, checksum, part)
		}
		if isLast {
			copy(pad, offset)
			pad[aes.BlockSize-1] ^= byte(8 * len(part))
			c.aes.Encrypt(pad, pad)
			subtle.XORBytes(part, part, pad)
			subtle.XORBytes(checksum[len(part):], checksum[len(part):], pad[len(part):])
		} else {
			subtle.XORBytes(part, part, offset)
			transformBlock(part, part)
			subtle.XORBytes(part, part, offset)
		}
		if !isEncrypting {
			subtle.XORBytes(checksum, checksum, part)
		}
	}
	doubled := doubleBlock(state.offset)
	subtle.XORBytes(checksum, checksum, offset)
	subtle.XORBytes(checksum, checksum, doubled[:])
	c.aes.Encrypt(checksum, checksum)
	return state.checksum
}

// doubleBlock multiplies value by 2 in GF(2^128).
func doubleBlock(value block) (doubled block) {
	for index := range aes.BlockSize - 1 {
		doubled[index] = value[index]<<1 | value[index+1]>>7
	}
	doubled[aes.BlockSize-1] = value[aes.BlockSize-1]<<1 ^ (value[0]>>7)*0x87
	return doubled
}

// incrementNonce adds 1 to the little-endian nonce.
func incrementNonce(nonce *block) {
	for index := range nonce {
		if nonce[index]++; nonce[index] != 0 {
			return
		}
	}
}
