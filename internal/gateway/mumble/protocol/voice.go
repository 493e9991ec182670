package protocol

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

const (
	kindPing, kindOpus = 1, 4
	kindShift          = 5
	targetMask         = 1<<kindShift - 1
	// terminatorFlag shares an integer with the length of the Opus packet.
	terminatorFlag = 0x2000
	// legacyLengthMask selects the length from the header of a CELT or Speex frame.
	legacyLengthMask = 0x7f
	// uint32Prefix starts a variable-length integer whose value is in the next four bytes.
	uint32Prefix = 0xf0
)

var errInvalidVoice = errors.New("the voice packet is truncated, or its codec is not Opus")

// Datagram is a voice packet or a ping inside the TLS stream.
type Datagram []byte

// Voice is one Opus packet of a transmission.
type Voice struct {
	// Target is zero for speech to the channel, and otherwise selects a whisper or a loopback test.
	Target byte
	// User is the talker. It is zero in the packets of a client, which omit it.
	User uint32
	// Sequence counts units of 10 ms.
	Sequence uint32
	// Opus may be empty in the last packet.
	Opus   []byte
	IsLast bool
}

// AppendVoice encodes voice as a message of the stream.
func AppendVoice(stream []byte, voice Voice) []byte {
	prefix := append(make([]byte, 0, 16), kindOpus<<kindShift|voice.Target)
	if voice.User != 0 {
		prefix = appendInteger(prefix, voice.User)
	}
	length := uint32(len(voice.Opus))
	if voice.IsLast {
		length |= terminatorFlag
	}
	prefix = appendInteger(appendInteger(prefix, voice.Sequence), length)
	return append(append(appendHeader(stream, typeVoice, len(prefix)+len(voice.Opus)), prefix...), voice.Opus...)
}

// IsPing reports whether d tests the UDP path instead of carrying voice.
func (d Datagram) IsPing() bool { return len(d) > 0 && d[0]>>kindShift == kindPing }

// HasAudio reports whether d is a client's voice packet with a frame of any codec. Some clients send other datagrams, as
// a signal that they use TCP.
func (d Datagram) HasAudio() bool {
	if len(d) == 0 || d.IsPing() || d[0]>>kindShift > kindOpus {
		return false
	}
	_, rest := readInteger(d[1:])
	if d[0]>>kindShift != kindOpus {
		return len(rest) > 1 && rest[0]&legacyLengthMask > 0
	}
	length, rest := readInteger(rest)
	return len(rest) > 0 && length&(terminatorFlag-1) > 0
}

// ParseVoice ignores the position that may follow the audio. The result refers to d.
func (d Datagram) ParseVoice(isFromServer bool) (voice Voice, err error) {
	if len(d) == 0 || d[0]>>kindShift != kindOpus {
		return voice, errInvalidVoice
	}
	var length uint32
	fields, rest := []*uint32{&voice.User, &voice.Sequence, &length}, d[1:]
	if !isFromServer {
		fields = fields[1:]
	}
	for _, field := range fields {
		if *field, rest = readInteger(rest); rest == nil {
			return voice, errInvalidVoice
		}
	}
	size := int(length & (terminatorFlag - 1))
	if size > len(rest) {
		return voice, errInvalidVoice
	}
	voice.Target, voice.Opus, voice.IsLast = d[0]&targetMask, rest[:size], length&terminatorFlag != 0
	return voice, nil
}

func appendInteger(output []byte, value uint32) []byte {
	switch {
	case value < 1<<7:
		return append(output, byte(value))
	case value < 1<<14:
		return binary.BigEndian.AppendUint16(output, 0x8000|uint16(value))
	}
	return binary.BigEndian.AppendUint32(append(output, uint32Prefix), value)
}

// readInteger decodes an unsigned integer of up to 32 bits, whose leading ones count its further bytes. rest is nil
// after an error.
func readInteger(input []byte) (value uint32, rest []byte) {
	if len(input) == 0 || input[0] > uint32Prefix|3 {
		return 0, nil
	}
	furtherCount := bits.LeadingZeros8(^input[0])
	if len(input) <= furtherCount {
		return 0, nil
	}
	value = uint32(input[0] & (0x7f >> furtherCount))
	for _, next := range input[1 : 1+furtherCount] {
		value = value<<8 | uint32(next)
	}
	return value, input[1+furtherCount:]
}
