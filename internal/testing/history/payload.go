package history

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A payload is opusPrefix, the low 32 bits of its capture time, and a pattern that depends on that
// time and on the FrameKey.
// A listener thus detects an altered or misattributed frame by itself.
const (
	// opusPrefix makes it an Opus packet of 20 ms, so that a real page plays it. The last two bytes make that silent.
	opusPrefix = "\xf8\xff\xfe"
	// minPatternSize has precedence over the prefix in a short payload.
	minPatternSize  = 4
	captureTimeSize = 4
	// patternIncrement is 2^64 divided by the golden ratio.
	patternIncrement = 0x9e3779b97f4a7c15
)

// FrameKey identifies a frame within a run.
type FrameKey struct {
	Group    string
	Token    uint64
	Sequence uint32
}

func (k FrameKey) computePatternSeed(captureBits uint32) uint64 {
	seed := xxhash.Sum64String(k.Group)
	for _, input := range [...]uint64{0, k.Token, uint64(k.Sequence)<<32 | uint64(captureBits), 0} {
		seed = (seed + input + 1) * patternIncrement
		seed ^= seed >> 32
	}
	return seed
}

func getPrefix(payload []byte) string {
	return opusPrefix[:min(max(len(payload)-captureTimeSize-minPatternSize, 0), len(opusPrefix))]
}

// FillPayload writes the payload of a generated frame. It must be longer than 4 bytes.
func FillPayload(payload []byte, key FrameKey, captureTime Time) {
	payload = payload[copy(payload, getPrefix(payload)):]
	binary.LittleEndian.PutUint32(payload, uint32(captureTime))
	word := key.computePatternSeed(uint32(captureTime))
	for pattern := payload[captureTimeSize:]; len(pattern) > 0; word += patternIncrement {
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], word)
		pattern = pattern[copy(pattern, encoded[:]):]
	}
}

// VerifyPayload returns the capture time, which must be within 35 minutes of now. For a payload
// that is not intact it returns now.
func VerifyPayload(payload []byte, key FrameKey, now Time) (captureTime Time, isIntact bool) {
	payload, hasPrefix := bytes.CutPrefix(payload, []byte(getPrefix(payload)))
	if !hasPrefix || len(payload) <= captureTimeSize {
		return now, false
	}
	captureBits, pattern := binary.LittleEndian.Uint32(payload), payload[captureTimeSize:]
	word, difference := key.computePatternSeed(captureBits), uint64(0)
	for ; len(pattern) >= 8; pattern, word = pattern[8:], word+patternIncrement {
		difference |= binary.LittleEndian.Uint64(pattern) ^ word
	}
	for index, value := range pattern {
		difference |= uint64(value ^ byte(word>>(8*index)))
	}
	if difference != 0 {
		return now, false
	}
	return now - Time(int32(uint32(now)-captureBits)), true
}

// VerifyBurst reports whether every frame of a recording is intact.
func VerifyBurst(frames [][]byte, group string, token uint64, now Time) bool {
	for sequence, payload := range frames {
		if _, isIntact := VerifyPayload(payload, FrameKey{group, token, uint32(sequence)}, now); !isIntact {
			return false
		}
	}
	return true
}
