package wire

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"time"
)

// Kinds of the recording messages. Each carries the message of the same name in recording.proto.
const (
	KindUploadFrames Kind = 208 + iota
	KindUploadRequest
	KindUploadReply
	KindListRequest
	KindListReply
	KindDownloadRequest
	KindDownloadReply
	KindReceiptsRequest
	KindReceiptsReply
	KindBurstNotice
	KindArchiveCall
	KindArchiveResult
	KindOrderStatusRequest
	KindOrderStatusReply
)

const (
	// MaxAudioSize bounds the audio of one recording, in bytes: an hour at 70 kbit/s.
	MaxAudioSize = 32 << 20
	// AudioChunkSize is the size of each chunk of a download but the last, in bytes.
	AudioChunkSize = 1088
	// MaxChunksPerRequest bounds DownloadRequest.ChunkIndexes.
	MaxChunksPerRequest = 32
	// MaxReceiptsPerRequest keeps a ReceiptsRequest within one datagram.
	MaxReceiptsPerRequest = 48
	// SettleDelay is how long after its hold a burst is settled: complete, incomplete or empty. Listeners
	// learn of a later change as an amendment.
	SettleDelay = 3 * time.Second
	// PlayoutAllowance is how long after the end of a burst a handset that joins may still play a part of it.
	PlayoutAllowance = 3 * time.Second
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeAudioChecksum returns the CRC-32C of audio.
func ComputeAudioChecksum(audio []byte) uint32 { return crc32.Checksum(audio, castagnoliTable) }

// AppendAudioFrame appends one frame to the audio of a recording: its length plus one as a varint,
// and its payload. A nil payload is a missing frame, which takes one zero byte.
func AppendAudioFrame(audio, payload []byte) []byte {
	if payload == nil {
		return append(audio, 0)
	}
	return append(binary.AppendUvarint(audio, uint64(len(payload))+1), payload...)
}

// CutAudioFrame returns the first frame of audio, which is nil if it is missing, and the following ones.
func CutAudioFrame(audio []byte) (payload, rest []byte, err error) {
	value, prefixSize := binary.Uvarint(audio)
	if prefixSize <= 0 || value > uint64(min(len(audio)-prefixSize, MaxFramePayloadSize))+1 {
		return nil, nil, ErrMalformedMedia
	}
	if rest = audio[prefixSize:]; value == 0 {
		return nil, rest, nil
	}
	return rest[: value-1 : value-1], rest[value-1:], nil
}

// ParseAudio returns the frames of audio, which they alias. A missing frame is nil.
func ParseAudio(audio []byte) (frames [][]byte, err error) {
	for len(audio) > 0 {
		var payload []byte
		if payload, audio, err = CutAudioFrame(audio); err != nil {
			return nil, err
		}
		frames = append(frames, payload)
	}
	return frames, nil
}

// IsRecorded reports whether the group's recording was on during the hold.
func (b *BurstInfo) IsRecorded() bool { return b.GetExpiresAtMs() != 0 }

// IsComplete reports whether the burst will not change any more: its frame count is final, and
// every frame is present unless recording is off.
func (b *BurstInfo) IsComplete() bool {
	return b.GetIsFinal() && (b.PresentFrameCount == b.FrameCount || !b.IsRecorded())
}

// GetAudienceVersion returns the version of the group whose members could hear the whole burst.
func (b *BurstInfo) GetAudienceVersion() uint64 { return max(b.GroupVersion, b.FirstFrameVersion) }

// Supersedes reports whether b has more of the burst than other, which may be nil.
func (b *BurstInfo) Supersedes(other *BurstInfo) bool {
	switch {
	case other == nil:
		return true
	case b.PresentFrameCount != other.PresentFrameCount:
		return b.PresentFrameCount > other.PresentFrameCount
	case b.IsFinal != other.IsFinal:
		return b.IsFinal
	case b.HasEnded != other.HasEnded:
		return b.HasEnded
	}
	return b.StartedAtMs != 0 && other.StartedAtMs == 0
}

// PadFrames appends the missing frames that follow the last present one of a burst.
func PadFrames(frames [][]byte, info *BurstInfo) [][]byte {
	return append(frames, make([][]byte, max(int(info.FrameCount)-len(frames), 0))...)
}

// Include widens the interval to contain token, unless token is zero.
func (i *StoreInterval) Include(token uint64) {
	if token != 0 {
		i.FirstToken, i.LastToken = min(cmp.Or(i.FirstToken, token), token), max(i.LastToken, token)
	}
}

// Contains reports whether Include(token) would have no effect. A nil interval contains nothing.
func (i *StoreInterval) Contains(token uint64) bool {
	return i != nil && (token == 0 || i.FirstToken <= token && token <= i.LastToken)
}

// IsAnswer reports whether r is an acknowledgement or a read-back, and so says nothing about playout.
func (r *Receipt) IsAnswer() bool { return r.Type == ReceiptType_RECEIPT_TYPE_ANSWERED }

// HasTime reports whether r is a state or an answer, whose time its sender states as an age.
func (r *Receipt) HasTime() bool { return r.Token == 0 || r.IsAnswer() }

// StateDateTolerance is how far apart two servers may date one change of a handset's state.
const StateDateTolerance = 250 * time.Millisecond

// MaxGrantedTokenDelay is the time after the start of a join within which a parent's reply gives its granted_token.
const MaxGrantedTokenDelay = 5 * time.Second

// GetEndMillis returns the Unix time of the end of the burst's frames, which can begin long after its grant.
func (b *BurstInfo) GetEndMillis() int64 {
	return max(b.StartedAtMs+int64(b.FrameCount)*FrameDuration.Milliseconds(), b.LiveUntilMs)
}
