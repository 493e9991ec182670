package recording

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// burst is what the server has in memory of one hold.
type burst struct {
	service  *Service
	group    *group
	token    uint64
	lastUsed clock.Time
	// info is nil until the grant, a ticket or another server has defined the burst.
	info        *wire.BurstInfo
	frames      frameBuffer
	memoryBytes int
	isTooLarge  bool
	// archived describes the complete burst if the local disk has it, and is otherwise nil.
	archived *wire.BurstInfo
	// listedExpiry is the expiry that a listing gave for the burst's reports, or nil.
	listedExpiry *int64
	// isDownloadAudited has the handsets that have fetched the burst here.
	isDownloadAudited map[string]bool

	lifeCycle
	gathering
	watchers
}

// isInUse reports whether dropping the burst would lose frames or a callback.
func (b *burst) isInUse() bool { return b.phase != phaseSettled || len(b.gatherWaiters) > 0 }

// getBestInfo describes the frames in memory, or those on the disk if only they are complete.
func (b *burst) getBestInfo() *wire.BurstInfo {
	if b.archived != nil && !b.info.IsComplete() {
		return b.archived
	}
	return b.info
}

func (b *burst) evict() {
	b.service.stats.MemoryBytes -= b.memoryBytes
	b.memoryBytes = 0
	delete(b.group.bursts, b.token)
	b.service.burstCount--
}

// dropUnrequestedFrames frees the audio of a burst that a disk or another server has whole. Audio that was
// fetched stays, since the other listeners may fetch it too.
func (b *burst) dropUnrequestedFrames() {
	if !b.isInUse() && b.frames.readerCount == 0 && b.info != nil {
		b.frames.release()
		b.info = proto.CloneOf(b.info) // A pending request may refer to the description.
		b.mergedCounts, b.isUploadAdmitted = nil, false
		b.updateCounts()
	}
}

// addFrames copies the frames that are missing. The caller has checked them against the definition.
func (b *burst) addFrames(first uint32, frames [][]byte) {
	if end := first + uint32(len(frames)); len(frames) > 0 && end > b.info.FrameCount {
		// Everything that went out live is recorded, whatever count the talker has stated.
		b.info.FrameCount, b.info.IsFinal = end, false
		if b.archived != nil {
			b.archived, b.stored, b.isGrantObserved = nil, nil, false
		}
	}
	if b.info.IsRecorded() && b.service.stats.MemoryBytes <= maxMemoryBytes {
		b.isTooLarge = b.isTooLarge || !b.frames.addFrames(first, frames)
		b.updateCounts()
	}
}

func (b *burst) updateCounts() {
	b.service.stats.MemoryBytes += cap(b.frames.audio) - b.memoryBytes
	b.memoryBytes, b.info.PresentFrameCount = cap(b.frames.audio), b.frames.presentCount
}

// mergeInfo adds what another server knows of the burst.
func (b *burst) mergeInfo(other *wire.BurstInfo) {
	own := b.info
	if own == nil {
		own = &wire.BurstInfo{}
	}
	// The stored definitions of a burst from protocol version 1 can differ. The one with the most frames prevails.
	merged := own
	if own.StartedAtMs == 0 || other.PresentFrameCount > own.PresentFrameCount {
		merged = proto.CloneOf(other)
	}
	isFinal := own.IsFinal && own.FrameCount >= other.FrameCount || other.IsFinal && other.FrameCount >= own.FrameCount
	merged.FrameCount, merged.IsFinal = max(own.FrameCount, other.FrameCount), isFinal
	merged.FrameLimit, merged.HasEnded = max(own.FrameLimit, other.FrameLimit), own.HasEnded || other.HasEnded
	if own.StartedAtMs == other.StartedAtMs {
		merged.ExpiresAtMs = max(own.ExpiresAtMs, other.ExpiresAtMs)
	}
	merged.PresentFrameCount, merged.AgeMs, merged.IsAwaited = b.frames.presentCount, 0, false
	b.info = merged
}

// mergeAudio adds the frames of another server, which info describes. It may keep audio.
func (b *burst) mergeAudio(info *wire.BurstInfo, audio []byte) error {
	if err := b.frames.addAudio(audio); err != nil {
		return err
	}
	b.mergeInfo(info)
	b.updateCounts()
	if b.info.IsComplete() {
		b.notifyWatchers()
	}
	return nil
}

// applyRaisedRetention extends the burst if the local replica has a longer retention than the grant had.
func (b *burst) applyRaisedRetention() {
	if expiresAt, isKnown := b.service.computeLocalExpiry(b.info); isKnown {
		b.extendExpiry(expiresAt)
	}
}

// confirmExpiry reads the retention from the range if the burst seems to have expired, since it may have been raised.
func (b *burst) confirmExpiry(done func(wire.RecordingRefusal)) {
	s := b.service
	if !s.hasExpired(b.info) {
		done(accepted)
		return
	}
	s.layers.Directory.FetchAccessHistory(b.group.id, nil, func(access directory.RecordingAccess, err error) {
		if err != nil {
			done(unavailable)
			return
		}
		b.extendExpiry(access.ComputeExpiry(b.info.GroupVersion, b.info.StartedAtMs))
		done(accepted)
	})
}

func (b *burst) extendExpiry(expiresAtMillis int64) {
	if b.info.IsRecorded() && expiresAtMillis > b.info.ExpiresAtMs {
		b.info = proto.CloneOf(b.info) // A pending request may refer to the description.
		b.info.ExpiresAtMs = expiresAtMillis
	}
}

// getEndMillis returns the Unix time of the end of a burst's frames.
func getEndMillis(info *wire.BurstInfo) int64 {
	return info.StartedAtMs + int64(info.FrameCount)*wire.FrameDuration.Milliseconds()
}

func (s *Service) hasExpired(info *wire.BurstInfo) bool {
	return info.IsRecorded() && info.ExpiresAtMs <= s.getWallMillis()
}
