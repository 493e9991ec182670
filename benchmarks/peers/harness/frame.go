package harness

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

const (
	// FrameSize is the size in bytes of 20 ms of Opus at 24 kbit/s.
	FrameSize = 60
	// FrameDuration is the interval between two frames of a talker.
	FrameDuration = 20 * time.Millisecond

	frameHeaderSize = 16
)

// clockOrigin is the zero of capture times. Talkers and listeners share one process.
var clockOrigin = time.Now()

// frameHeader starts every frame and determines its remaining, pseudorandom bytes.
type frameHeader struct {
	group       uint32
	sequence    uint32
	captureTime time.Duration
}

func (h frameHeader) encodeFrame() (frame [FrameSize]byte) {
	binary.BigEndian.PutUint32(frame[0:], h.group)
	binary.BigEndian.PutUint32(frame[4:], h.sequence)
	binary.BigEndian.PutUint64(frame[8:], uint64(h.captureTime))
	var generator rand.PCG
	generator.Seed(binary.BigEndian.Uint64(frame[:]), uint64(h.captureTime))
	for offset := frameHeaderSize; offset < FrameSize; offset += 4 {
		binary.BigEndian.PutUint32(frame[offset:], uint32(generator.Uint64()))
	}
	return frame
}

// verifyFrame returns the header of frame and reports whether every byte is as it was sent.
func verifyFrame(frame []byte) (frameHeader, bool) {
	if len(frame) != FrameSize {
		return frameHeader{}, false
	}
	header := frameHeader{
		group:       binary.BigEndian.Uint32(frame[0:]),
		sequence:    binary.BigEndian.Uint32(frame[4:]),
		captureTime: time.Duration(binary.BigEndian.Uint64(frame[8:])),
	}
	expected := header.encodeFrame()
	return header, bytes.Equal(frame, expected[:])
}
