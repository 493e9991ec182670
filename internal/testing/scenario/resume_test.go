package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestHandsetThatOnceResumedReleasesItsFloorPromptly(t *testing.T) {
	const group = "north"
	press := func(core *handset.Handset) error {
		_, err := core.Press(group, handset.PriorityNormal)
		return err
	}
	resume := func(core *handset.Handset) error { return core.Resume(group, 2, handset.PriorityNormal, 0) }
	for name, steps := range map[string]struct {
		start func(*handset.Handset) error
		end   func(*handset.Handset)
	}{
		"press and leave":           {press, func(core *handset.Handset) { core.Leave(group) }},
		"press and close":           {press, func(core *handset.Handset) { core.Close(func() {}) }},
		"resume, leave and release": {resume, func(core *handset.Handset) { core.Leave(group); core.Release(group) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSmallGroup(t)
			user, grantCount := f.members[0], 0
			user.OnEvent = func(event handset.Event) {
				if event.Type == handset.EventGranted {
					grantCount++
				}
			}
			user.Call(func() { require.NoError(t, user.Core.Resume(group, 1, handset.PriorityNormal, 0)) })
			f.requireWithin(time.Second, func() bool { return grantCount == 1 })
			user.Call(func() { user.Core.Release(group) })
			f.RunFor(time.Second)
			user.Call(func() { require.NoError(t, steps.start(user.Core)) })
			f.requireWithin(time.Second, func() bool { return grantCount == 2 })
			next := f.members[1].PressButton(f.group, sim.PressConfig{})
			f.requireWithin(time.Second, next.IsQueued)

			user.Call(func() { steps.end(user.Core) })
			f.requireWithin(700*time.Millisecond, next.IsGranted)
		})
	}
}
