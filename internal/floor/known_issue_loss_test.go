package floor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/knownissue"
)

func TestRecordingIsExpectedUntilItsOwnExpiry(t *testing.T) {
	const retentionMillis = 16_000
	state := &wire.FloorState{}
	for index, startMillis := range []int64{0, 900} {
		TrackRecording(state, &wire.BurstInfo{Token: uint64(index + 1), StartedAtMs: startMillis, ExpiresAtMs: startMillis + retentionMillis})
	}
	assert.True(t, ExpectsRecording(state, 2, retentionMillis-1))
	knownissue.ExpectFailure(t, "inv-lost-or-expired", func(t knownissue.T) {
		assert.True(t, ExpectsRecording(state, 2, retentionMillis+500))
	})
}
