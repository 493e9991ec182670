package rtpconn

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"github.com/pion/srtp/v3"
)

const (
	// rtpFirstByte is version 2 without padding, extensions or contributing sources, none of which is negotiated.
	rtpFirstByte = 0x80
	// payloadType is that of PCMU, which costs a browser nearly nothing to encode before a page replaces the payload.
	payloadType     = 0
	payloadTypeMask = 0x7f
	rtpHeaderSize   = 12
	// SourceID is the SSRC of the packets that a Channel sends.
	SourceID         = 1
	samplesPerPacket = 80

	nonceSize = 12
	// The labels of the key derivation (RFC 3711, section 4.3.1).
	keyLabel, saltLabel = 0, 2
	replayWindowSize    = 64
)

// Channel encrypts the payloads of one peer as SRTP packets with AES-GCM (RFC 7714). It is not safe for concurrent use.
//
// It has one source in each direction. The library's context for any number of them took twice the CPU time, because
// a page's state has left the cache at each batch (journal/page-link.md). The test compares the two.
type Channel struct {
	local, remote direction
	sentCount     uint64
	// highestIndex is that of the peer's packets, and bit n of receivedBits stands for highestIndex - n.
	highestIndex, receivedBits uint64
	peerSource                 uint32
	// Keys are the master keys, from which a caller can derive those of SRTCP.
	Keys srtp.SessionKeys
}

type direction struct {
	cipher cipher.AEAD
	// nonce is a buffer, which saves an allocation.
	salt, nonce [nonceSize]byte
}

func newChannel(keys srtp.SessionKeys) (*Channel, error) {
	c := &Channel{Keys: keys}
	return c, errors.Join(
		c.local.deriveKey(keys.LocalMasterKey, keys.LocalMasterSalt),
		c.remote.deriveKey(keys.RemoteMasterKey, keys.RemoteMasterSalt))
}

func (d *direction) deriveKey(masterKey, masterSalt []byte) error {
	master, err := aes.NewCipher(masterKey)
	if err != nil {
		return err
	}
	deriveBlock := func(label byte) []byte {
		const labelOffset = 7
		block := make([]byte, aes.BlockSize)
		copy(block, masterSalt)
		block[labelOffset] ^= label
		master.Encrypt(block, block)
		return block
	}
	copy(d.salt[:], deriveBlock(saltLabel))
	key, err := aes.NewCipher(deriveBlock(keyLabel))
	if err == nil {
		d.cipher, err = cipher.NewGCM(key)
	}
	return err
}

// buildNonce returns two zero bytes, source and the 48 bits of index, XORed with the salt.
func (d *direction) buildNonce(source uint32, index uint64) []byte {
	binary.BigEndian.PutUint32(d.nonce[:], binary.BigEndian.Uint32(d.salt[:])^source>>16)
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.salt[4:])^uint64(source)<<48^index)
	return d.nonce[:]
}

// Seal appends the packet of payload to buffer. The 48 bits of the index last for millennia at any packet rate of a page.
func (c *Channel) Seal(buffer, payload []byte) []byte {
	c.sentCount++
	packet := binary.BigEndian.AppendUint16(append(buffer, rtpFirstByte, payloadType), uint16(c.sentCount))
	packet = binary.BigEndian.AppendUint32(packet, uint32(c.sentCount*samplesPerPacket))
	packet = binary.BigEndian.AppendUint32(packet, SourceID)
	return c.local.cipher.Seal(packet, c.local.buildNonce(SourceID, c.sentCount), payload, packet[len(buffer):])
}

func hasPayload(packet []byte) bool {
	return len(packet) >= rtpHeaderSize && packet[0] == rtpFirstByte && packet[1]&payloadTypeMask == payloadType
}

// Open decrypts packet in place. It returns nil for RTCP, and for a packet that is forged or replayed. The peer may
// have only the source of its first authentic packet.
func (c *Channel) Open(packet []byte) []byte {
	if !hasPayload(packet) {
		return nil
	}
	sequence, source := binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[8:])
	index := uint64(sequence)
	if c.receivedBits != 0 {
		distance := int16(sequence - uint16(c.highestIndex))
		isOld := distance <= -replayWindowSize || distance <= 0 && c.receivedBits>>-distance&1 != 0
		if index = c.highestIndex + uint64(distance); isOld || source != c.peerSource || int64(index) < 0 {
			return nil
		}
	}
	header, sealed := packet[:rtpHeaderSize], packet[rtpHeaderSize:]
	payload, err := c.remote.cipher.Open(sealed[:0], c.remote.buildNonce(source, index), sealed, header)
	if err != nil {
		return nil
	}
	if c.peerSource = source; index > c.highestIndex {
		c.highestIndex, c.receivedBits = index, c.receivedBits<<(index-c.highestIndex)
	}
	c.receivedBits |= 1 << (c.highestIndex - index)
	return payload
}
