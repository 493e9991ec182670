package overlay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestCancelledDrainStaysCancelledAfterItsWitnessesHaveRestarted(t *testing.T) {
	state := restartAfterCancelledDrain(t, true)
	knownissue.ExpectFailure(t, "fix-127", func(t knownissue.T) { assert.Equal(t, StateActive, state) })
}
