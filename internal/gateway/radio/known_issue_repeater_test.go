package radio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestCourtesyToneOfARepeaterIsNoSpeech(t *testing.T) {
	now := time.Now()
	r := &radio{config: Config{Transmitter: &Line{}}, talk: talkState{keys: map[string]*heldKey{}}}
	r.output.endedAt, r.now = now, now
	r.handleKey("carrier", actionCarrier, true)
	r.now = now.Add(time.Second)
	r.handleCapturedFrame(synthesizeMessage(7, 1)[0])
	knownissue.ExpectFailure(t, "radio-repeater", func(t knownissue.T) {
		assert.True(t, r.isInputBlocked() || r.isRepeaterHang(r.talk.keys["carrier"]))
	})
}
