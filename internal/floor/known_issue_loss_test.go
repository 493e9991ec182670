package floor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestRecordingIsNotExpectedAfterItsOwnExpiry(t *testing.T) {
	state := trackTwoRecordings()
	assert.False(t, ExpectsRecording(state, 1, 16_900, keepExpiry))
	knownissue.ExpectFailure(t, "inv-lost-or-expired", func(t knownissue.T) {
		assert.False(t, ExpectsRecording(state, 1, 16_500, keepExpiry))
	})
}
