package ingest

import (
	"slices"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

const (
	// A pooled buffer starts with capacity for a burst of 10 s, and is reused unless it has outgrown
	// maxPooledBufferSize.
	initialBufferSize   = 32 << 10
	maxPooledBufferSize = 256 << 10
	maxPooledBuffers    = 256
)

// bufferPool has the buffers in which bursts grow, so that one which nobody fetches allocates no audio.
type bufferPool struct {
	free [][]byte
	// scratch has the capacity for the frames of one datagram.
	scratch [2 * machine.MaxDatagramSize]byte
}

func (p *bufferPool) take() []byte {
	if len(p.free) == 0 {
		return make([]byte, 0, initialBufferSize)
	}
	buffer := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return buffer
}

func (p *bufferPool) put(buffer []byte) {
	if len(p.free) < maxPooledBuffers && cap(buffer) <= maxPooledBufferSize {
		p.free = append(p.free, buffer[:0])
	}
}

// frameBuffer has a burst's frames in the format in which they are stored and sent. It ends with a present
// frame, and a present frame never changes.
type frameBuffer struct {
	pool  *bufferPool
	audio []byte
	// isPooled says that audio came from pool. It is immutable while readerCount is not zero.
	isPooled    bool
	readerCount int
	// checksum is that of audio, or zero if it must be computed.
	checksum uint32
	// frameCount includes the missing frames.
	frameCount, presentCount uint32
	// The frame cursorSequence starts at cursorOffset.
	cursorSequence uint32
	cursorOffset   int
}

// seek returns the offset of a frame, or the end of audio if there is none.
func (f *frameBuffer) seek(sequence uint32) int {
	if sequence >= f.frameCount {
		return len(f.audio)
	}
	if sequence < f.cursorSequence {
		f.cursorSequence, f.cursorOffset = 0, 0
	}
	for ; f.cursorSequence < sequence; f.cursorSequence++ {
		_, rest, _ := wire.CutAudioFrame(f.audio[f.cursorOffset:])
		f.cursorOffset = len(f.audio) - len(rest)
	}
	return f.cursorOffset
}

// addFrames copies those of frames that are missing here. frames[0] has the sequence number first, and the
// last of them is not nil. It reports false, and adds nothing, if the audio would exceed wire.MaxAudioSize.
func (f *frameBuffer) addFrames(first uint32, frames [][]byte) bool {
	end := first + uint32(len(frames))
	if len(frames) == 0 || end <= f.frameCount && f.presentCount == f.frameCount {
		return true
	}
	if f.presentCount == f.frameCount {
		// The next frames are appended, or fill a gap that follows. Neither needs a scan of the earlier audio.
		frames, first = frames[f.frameCount-min(first, f.frameCount):], max(first, f.frameCount)
		f.cursorSequence, f.cursorOffset = f.frameCount, len(f.audio)
	}
	start := f.seek(first)
	rest, addedCount := f.audio[start:], uint32(0)
	replacement := append(f.pool.scratch[:0], make([]byte, first-min(first, f.frameCount))...)
	for _, payload := range frames {
		var present []byte
		if present, rest, _ = wire.CutAudioFrame(rest); present != nil {
			payload = present
		} else if payload != nil {
			addedCount++
		}
		replacement = wire.AppendAudioFrame(replacement, payload)
	}
	isWithinLimit := start+len(replacement)+len(rest) <= wire.MaxAudioSize
	if addedCount > 0 && isWithinLimit {
		if !f.isPooled || f.readerCount > 0 {
			f.audio, f.isPooled, f.readerCount = append(f.pool.take(), f.audio...), true, 0
		}
		f.audio, f.checksum = slices.Replace(f.audio, start, len(f.audio)-len(rest), replacement...), 0
		f.frameCount, f.presentCount = max(f.frameCount, end), f.presentCount+addedCount
	}
	return isWithinLimit
}

// addAudio adds the frames of another server's audio, which it may keep.
func (f *frameBuffer) addAudio(audio []byte) error {
	other := frameBuffer{pool: f.pool, audio: audio}
	for rest := audio; len(rest) > 0; other.frameCount++ {
		payload, following, err := wire.CutAudioFrame(rest)
		if err != nil {
			return err
		}
		if rest = following; payload != nil {
			other.presentCount++
		}
	}
	// Audio without a gap is the version that is stored.
	if f.frameCount == 0 || other.presentCount >= max(other.frameCount, f.frameCount) {
		f.release()
		*f = other
		return nil
	}
	frames, err := wire.ParseAudio(audio)
	f.addFrames(0, frames)
	return err
}

// release drops the frames.
func (f *frameBuffer) release() {
	if f.isPooled && f.readerCount == 0 {
		f.pool.put(f.audio)
	}
	*f = frameBuffer{pool: f.pool}
}

// acquireAudio returns the audio, which no later call modifies or reuses until releaseAudio.
func (f *frameBuffer) acquireAudio() []byte {
	f.readerCount++
	return f.audio
}

// releaseAudio ends the use of a result of acquireAudio. Omitting it only prevents the reuse of the buffer.
func (f *frameBuffer) releaseAudio(audio []byte) {
	if len(audio) > 0 && len(f.audio) > 0 && &audio[0] == &f.audio[0] {
		f.readerCount--
	}
}

func (f *frameBuffer) getChecksum() uint32 {
	if f.checksum == 0 {
		f.checksum = wire.ComputeAudioChecksum(f.audio)
	}
	return f.checksum
}

// listMissing returns the first limit runs of absent frames from first up to end.
func (f *frameBuffer) listMissing(first, end uint32, limit int) (missing []*wire.SequenceRange) {
	if f.presentCount == f.frameCount {
		first = max(first, f.frameCount)
	}
	rest := f.audio[f.seek(first):]
	for sequence := first; sequence < end; sequence++ {
		var payload []byte
		payload, rest, _ = wire.CutAudioFrame(rest)
		switch last := len(missing) - 1; {
		case payload != nil:
		case last >= 0 && missing[last].End == sequence:
			missing[last].End++
		case len(missing) == limit:
			return missing
		default:
			missing = append(missing, &wire.SequenceRange{First: sequence, End: sequence + 1})
		}
	}
	return missing
}
