package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestOldBurstWithoutFramesCausesNoBroadcast(t *testing.T) {
	const nowMillis = 3_600_000
	info := &wire.BurstInfo{Token: 1, HasEnded: true, StartedAtMs: 1000, ExpiresAtMs: 2 * nowMillis, FrameLimit: 50}
	l := &lookup{bursts: []*wire.BurstInfo{info}}
	l.lastToken = 1
	require.False(t, l.mayBeElsewhere(nowMillis))

	info.PresentFrameCount = 1
	require.True(t, l.mayBeElsewhere(nowMillis), "a former replica may have the other frames")

	info.PresentFrameCount, info.StartedAtMs = 0, 0
	require.True(t, l.mayBeElsewhere(nowMillis), "these replicas did not see the grant")
}
