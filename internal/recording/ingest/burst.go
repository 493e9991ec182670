package ingest

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Burst is what the server has in memory of one hold.
type Burst struct {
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
	// downloaders has the handsets that have fetched the burst here.
	downloaders map[string]bool

	lifeCycle
	gathering
	watchers
}

// GetInfo returns the description of the frames in memory. Callers must not modify it.
func (b *Burst) GetInfo() *wire.BurstInfo { return b.info }

// GetAudio returns the frames in memory, in the format of wire.ParseAudio. Callers must not modify them.
func (b *Burst) GetAudio() []byte { return b.frames.audio }

// GetChecksum returns the checksum of GetAudio.
func (b *Burst) GetChecksum() uint32 { return b.frames.getChecksum() }

// AddDownloader reports whether this is the first call for handset while the burst is in memory.
func (b *Burst) AddDownloader(handset string) (isNew bool) {
	if b.downloaders == nil {
		b.downloaders = map[string]bool{}
	}
	isNew, b.downloaders[handset] = !b.downloaders[handset], true
	return isNew
}

// isInUse reports whether dropping the burst would lose frames or a callback.
func (b *Burst) isInUse() bool { return b.phase != phaseSettled || len(b.gatherWaiters) > 0 }

// getBestInfo describes the frames in memory, or those on the disk if only they are complete.
func (b *Burst) getBestInfo() *wire.BurstInfo {
	if b.archived != nil && !b.info.IsComplete() {
		return b.archived
	}
	return b.info
}

func (b *Burst) evict() {
	b.service.stats.MemoryBytes -= b.memoryBytes
	b.memoryBytes = 0
	delete(b.group.bursts, b.token)
	b.service.burstCount--
}

// dropUnrequestedFrames frees the audio of a burst that a disk or another server has whole. Audio that was
// fetched stays, since the other listeners may fetch it too.
func (b *Burst) dropUnrequestedFrames() {
	if !b.isInUse() && b.frames.readerCount == 0 && b.info != nil {
		b.frames.release()
		b.info = proto.CloneOf(b.info) // A pending request may refer to the description.
		b.mergedCounts, b.isUploadAdmitted = nil, false
		b.updateCounts()
	}
}

// addFrames copies the frames that are missing. The caller has checked them against the definition.
func (b *Burst) addFrames(first uint32, frames [][]byte) {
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

func (b *Burst) updateCounts() {
	b.service.stats.MemoryBytes += cap(b.frames.audio) - b.memoryBytes
	b.memoryBytes, b.info.PresentFrameCount = cap(b.frames.audio), b.frames.presentCount
}

// mergeInfo adds what another server knows of the burst.
func (b *Burst) mergeInfo(other *wire.BurstInfo) {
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
		merged.FirstFrameVersion = max(own.FirstFrameVersion, other.FirstFrameVersion)
		merged.LiveUntilMs = max(own.LiveUntilMs, other.LiveUntilMs)
	}
	merged.PresentFrameCount, merged.AgeMs, merged.IsAwaited = b.frames.presentCount, 0, false
	b.info = merged
}

// mergeAudio adds the frames of another server, which info describes. It may keep audio.
func (b *Burst) mergeAudio(info *wire.BurstInfo, audio []byte) error {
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
func (b *Burst) applyRaisedRetention() {
	if expiresAt, isKnown := b.service.Store.ComputeLocalExpiry(b.info); isKnown {
		b.extendExpiry(expiresAt)
	}
}

// confirmExpiry reads the retention from the range if the burst seems to have expired, since it may have been raised.
func (b *Burst) confirmExpiry(done func(wire.RecordingRefusal)) {
	s := b.service
	if !s.Store.HasExpired(b.info) {
		done(accepted)
		return
	}
	s.Directory.FetchAccessHistory(b.group.id, nil, func(access directory.RecordingAccess, err error) {
		if err != nil {
			done(unavailable)
			return
		}
		b.extendExpiry(access.ComputeExpiry(b.info.GroupVersion, b.info.StartedAtMs))
		done(accepted)
	})
}

func (b *Burst) extendExpiry(expiresAtMillis int64) {
	if b.info.IsRecorded() && expiresAtMillis > b.info.ExpiresAtMs {
		b.info = proto.CloneOf(b.info) // A pending request may refer to the description.
		b.info.ExpiresAtMs = expiresAtMillis
	}
}

// EvictSettled drops the cached bursts of a group, or of all groups if id is zero.
func (s *Service) EvictSettled(id wire.ID) {
	for _, g := range s.groups {
		for _, b := range g.bursts {
			if (id.IsZero() || g.id == id) && !b.isInUse() && (b.info.IsComplete() || b.archived != nil) {
				b.evict()
			}
		}
	}
}

// ExtendExpiry implements replication.Cache.
func (s *Service) ExtendExpiry(id wire.ID, token uint64, expiresAtMillis int64) {
	if b := s.findBurst(id, token); b != nil {
		b.extendExpiry(expiresAtMillis)
	}
}
