package recording

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// arenaSize is the allocation that several frames share, in bytes.
	arenaSize = 4096
	// frameOverhead is what a frame costs in memory, and at most in encoded audio, besides its payload.
	frameOverhead    = 24
	maxEncodedPrefix = 2
)

// burst is what the server has in memory of one hold. A frame that is present never changes.
type burst struct {
	service  *Service
	group    *group
	token    uint64
	lastUsed clock.Time
	// info is nil until a replica or another server has described the hold.
	info *wire.BurstInfo

	// At most one of frames and audio is set. frames is indexed by sequence number.
	frames      [][]byte
	arena       []byte
	audio       []byte
	checksum    uint32
	payloadSize int
	memoryBytes int
	isTooLarge  bool
	pollers     []poller

	holdState
	gatherState
	storeState
}

// isInUse reports whether dropping the burst would lose frames or a callback.
func (b *burst) isInUse() bool {
	return b.group.hold == b || b.isSettling || b.isStoring || len(b.gatherWaiters) > 0
}

func (b *burst) evict() {
	b.setMemoryBytes(0)
	delete(b.group.bursts, b.token)
	b.service.burstCount--
}

func (b *burst) setMemoryBytes(byteCount int) {
	b.service.stats.MemoryBytes += byteCount - b.memoryBytes
	b.memoryBytes = byteCount
}

func (b *burst) hasFrame(sequence uint32) bool {
	return int(sequence) < len(b.frames) && b.frames[sequence] != nil
}

// addFrame copies a frame unless it is present. The caller has checked sequence against the hold.
func (b *burst) addFrame(sequence uint32, payload []byte) {
	if sequence < b.info.FrameCount && b.info.IsComplete() {
		return
	}
	if sequence >= b.info.FrameCount {
		// Everything that went out live is recorded, whatever count the talker has stated.
		b.decodeAudio()
		b.info.FrameCount, b.info.IsFinal = sequence+1, false
	}
	if !b.info.IsRecorded() || b.service.stats.MemoryBytes > maxMemoryBytes {
		return
	}
	b.decodeAudio()
	b.isTooLarge = b.isTooLarge || b.payloadSize+len(payload)+maxEncodedPrefix*int(b.info.FrameCount) > wire.MaxAudioSize
	if b.hasFrame(sequence) || b.isTooLarge {
		return
	}
	if b.arena == nil || len(payload) > cap(b.arena)-len(b.arena) {
		b.arena = make([]byte, 0, arenaSize)
	}
	if int(sequence) >= len(b.frames) {
		b.frames = append(b.frames, make([][]byte, int(sequence)+1-len(b.frames))...)
	}
	b.arena = append(b.arena, payload...)
	b.frames[sequence] = b.arena[len(b.arena)-len(payload):]
	b.payloadSize += len(payload)
	b.info.PresentFrameCount++
	b.setMemoryBytes(b.payloadSize + frameOverhead*len(b.frames))
}

// decodeAudio makes frames valid.
func (b *burst) decodeAudio() {
	if b.audio != nil {
		b.frames, _ = wire.ParseAudio(b.audio) // It was encoded or parsed here.
		b.audio = nil
	}
}

// encodeAudio makes audio and checksum valid, and returns audio. It ends with the last present frame.
func (b *burst) encodeAudio() []byte {
	if b.audio == nil {
		audio := make([]byte, 0, b.payloadSize+maxEncodedPrefix*len(b.frames))
		for _, payload := range b.frames {
			audio = wire.AppendAudioFrame(audio, payload)
		}
		b.audio, b.checksum, b.frames, b.arena = audio, wire.ComputeAudioChecksum(audio), nil, nil
		b.setMemoryBytes(len(audio))
	}
	return b.audio
}

// mergeInfo adds what another server knows of the hold.
func (b *burst) mergeInfo(other *wire.BurstInfo) {
	own := b.info
	if own == nil {
		own = &wire.BurstInfo{}
	}
	// The description that comes with the most frames may be stored already, so it fixes the times.
	isAdopted := b.info == nil || other.PresentFrameCount > own.PresentFrameCount ||
		own.PresentFrameCount == 0 && !b.isGrantObserved && other.Supersedes(own)
	merged := own
	if isAdopted {
		merged = proto.CloneOf(other)
	}
	isFinal := own.IsFinal && own.FrameCount >= other.FrameCount || other.IsFinal && other.FrameCount >= own.FrameCount
	merged.FrameCount, merged.IsFinal = max(own.FrameCount, other.FrameCount), isFinal
	merged.FrameLimit, merged.HasEnded = max(own.FrameLimit, other.FrameLimit), own.HasEnded || other.HasEnded
	merged.PresentFrameCount = own.PresentFrameCount
	b.info = merged
}

// mergeAudio adds the frames of another server, which info describes.
func (b *burst) mergeAudio(info *wire.BurstInfo, audio []byte) error {
	frames, err := wire.ParseAudio(audio)
	if err != nil {
		return err
	}
	b.mergeInfo(info)
	for sequence, payload := range frames {
		if payload != nil {
			b.addFrame(uint32(sequence), payload)
		}
	}
	b.encodeAudio()
	b.answerPollers()
	return nil
}

// listMissing returns the first limit runs of absent frames from first up to end.
func (b *burst) listMissing(first, end uint32, limit int) (missing []*wire.SequenceRange) {
	if b.info.PresentFrameCount == b.info.FrameCount && end <= b.info.FrameCount {
		return nil
	}
	b.decodeAudio()
	for sequence := first; sequence < end; sequence++ {
		switch last := len(missing) - 1; {
		case b.hasFrame(sequence):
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
