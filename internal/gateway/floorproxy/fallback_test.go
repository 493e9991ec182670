package floorproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestOnlyAnEmergencyPressesBeforeTheEndOfAMovesTone(t *testing.T) {
	for name, c := range map[string]struct {
		priority                client.Priority
		precedesMove, hasTalker bool
	}{
		"request before the move":       {priority: client.PriorityNormal, precedesMove: true},
		"request after the move":        {priority: client.PriorityHigh},
		"request during another burst":  {priority: client.PriorityNormal, hasTalker: true},
		"emergency during the new tone": {priority: client.PriorityEmergency},
	} {
		t.Run(name, func(t *testing.T) {
			m := &model{t: t}
			m.startProxy(false, nil)
			var tones []Tone
			m.proxy.PlayTone = func(tone Tone) { tones = append(tones, tone) }
			if c.precedesMove {
				m.proxy.RequestFloor(c.priority)
			}
			require.True(t, m.proxy.PrepareRedirect(ToneFallback))
			m.proxy.Redirect("_fallback@a", "north", ToneFallback)
			if c.hasTalker {
				m.proxy.HandleEvent(client.Event{Type: client.EventBurstStarted, Token: 7})
			}
			if m.proxy.RequestFloor(c.priority); c.priority == client.PriorityEmergency {
				require.NotNil(t, m.press)
				return
			}
			for range ToneFallback.Duration() / client.FrameDuration {
				m.proxy.Tick()
				require.Nil(t, m.press)
				require.Equal(t, []Tone{ToneFallback}, tones)
			}
			for range 3 {
				m.proxy.Tick()
			}
			require.NotNil(t, m.press)
		})
	}
}
