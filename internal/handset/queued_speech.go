package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// queuedSpeech is the source of FloorRequest.queued_speech.
type queuedSpeech struct {
	groupVersion uint64
	capturedAt   clock.Time
}

// GetGroupVersion returns a version of group according to the latest profile, or zero.
func (h *Handset) GetGroupVersion(group string) uint64 { return h.profile.GroupVersions[group] }

// MarkQueuedSpeech says that the press that has just been opened in group is for speech whose capture began age ago, when
// GetGroupVersion returned groupVersion. A later audience of that name refuses the press.
func (h *Handset) MarkQueuedSpeech(group string, groupVersion uint64, age time.Duration) {
	if c := h.findCall(wire.GroupID(group)); c != nil && c.getOpenPress() != nil {
		c.getOpenPress().queuedSpeech = &queuedSpeech{groupVersion, c.getTime().Add(-max(age, 0))}
	}
}

// encodeMessage accepts a nil receiver.
func (s *queuedSpeech) encodeMessage(now clock.Time) *wire.QueuedSpeech {
	if s == nil {
		return nil
	}
	return &wire.QueuedSpeech{AgeMs: uint64(now.Sub(s.capturedAt).Milliseconds()), GroupVersion: s.groupVersion}
}
