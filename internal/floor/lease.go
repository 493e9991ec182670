package floor

import (
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// LeaseDuration is how long a holder may talk, on its own clock, after it sent the
	// transmission whose nonce a grant or renewal echoes.
	LeaseDuration = 3 * time.Second

	// MinFrameLifetime covers the playout deadline plus 85 ms of clock offset uncertainty,
	// which receivers subtract. A talker on a slower link asks for more.
	MinFrameLifetime = 470 * time.Millisecond
	// MaxFrameLifetime bounds the wait between two holds.
	MaxFrameLifetime = time.Second

	// MaxEmergencyBacklog bounds the speech from before its grant that a gateway adds to an emergency burst.
	MaxEmergencyBacklog = 10 * time.Second
)

// GetFrameLifetime returns how long after its capture a frame of entry's hold may be played. The
// next hold starts no sooner than that after this one ends.
func GetFrameLifetime(entry *wire.FloorEntry) time.Duration {
	requested := time.Duration(entry.GetFrameLifetimeMs()) * time.Millisecond
	return min(max(requested, MinFrameLifetime), MaxFrameLifetime)
}
