package handset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestEmptyBacklogsDistinguishAPauseFromAStall(t *testing.T) {
	const pause = 1500 * time.Millisecond
	for tickInterval, isStalled := range map[time.Duration]bool{wire.FrameDuration: false, pause: true} {
		h := newUnansweredHandset(t, new([]Event))
		require.NoError(t, h.Join("north"))
		_, err := h.Press("north", PriorityNormal)
		require.NoError(t, err)
		open := h.findCall(wire.GroupID("north")).getOpenPress()
		for elapsed := time.Duration(0); elapsed <= pause; elapsed += tickInterval {
			h.Advance(startTime.Add(elapsed))
			h.SetBacklog("north", 0, nil)
		}
		require.True(t, open.isOpen())
		require.Equal(t, isStalled, open.backlog.mayLackFrames(startTime.Add(pause)), "tick interval %v", tickInterval)
	}
}
