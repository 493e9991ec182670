package wire

import (
	"strings"
	"time"
)

// MaxVoiceMessageFrames bounds one voice message.
const MaxVoiceMessageFrames = int(time.Minute / FrameDuration)

// IsVoiceMessage reports whether the burst was captured without the floor, and so was never live audio.
func (b *BurstInfo) IsVoiceMessage() bool { return b.GetCapturedAtMs() != 0 }

// GetCaptureTime returns the zero time unless IsVoiceMessage.
func (b *BurstInfo) GetCaptureTime() time.Time {
	if !b.IsVoiceMessage() {
		return time.Time{}
	}
	return time.UnixMilli(b.CapturedAtMs).UTC()
}

// GetName returns the name by which applications know r, such as "not_member".
func (r Reason) GetName() string { return strings.ToLower(strings.TrimPrefix(r.String(), "REASON_")) }
