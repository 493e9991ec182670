package rtpconn

import (
	"encoding/binary"

	"github.com/pion/rtp"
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
)

// Channel encrypts the payloads of one peer as SRTP packets. It is not safe for concurrent use.
type Channel struct {
	local, remote *srtp.Context
	sentCount     uint32
	header        rtp.Header
	packet        []byte
	peerSource    uint32
	hasPeerSource bool
}

// Seal returns the packet of payload, which is valid until the next call. It is nil after 2^48 packets.
func (c *Channel) Seal(payload []byte) []byte {
	c.sentCount++
	packet := binary.BigEndian.AppendUint16(append(c.packet[:0], rtpFirstByte, payloadType), uint16(c.sentCount))
	packet = binary.BigEndian.AppendUint32(packet, c.sentCount*samplesPerPacket)
	packet = append(binary.BigEndian.AppendUint32(packet, SourceID), payload...)
	c.packet, _ = c.local.EncryptRTP(packet, packet, &c.header)
	return c.packet
}

// SealReport returns the SRTCP packet of report.
func (c *Channel) SealReport(report []byte) ([]byte, error) {
	return c.local.EncryptRTCP(nil, report, nil)
}

func hasPayload(packet []byte) bool {
	return len(packet) >= rtpHeaderSize && packet[0] == rtpFirstByte && packet[1]&payloadTypeMask == payloadType
}

// Open decrypts packet in place. It returns nil for RTCP, and for a packet that is forged or replayed.
func (c *Channel) Open(packet []byte) []byte {
	if !hasPayload(packet) {
		return nil
	}
	// The library keeps a state for each source, so a peer may have only the one of its first authentic packet.
	source := binary.BigEndian.Uint32(packet[8:])
	if c.hasPeerSource && source != c.peerSource {
		return nil
	}
	opened, err := c.remote.DecryptRTP(packet, packet, &c.header)
	if err != nil {
		return nil
	}
	c.peerSource, c.hasPeerSource = source, true
	return opened[rtpHeaderSize:]
}
