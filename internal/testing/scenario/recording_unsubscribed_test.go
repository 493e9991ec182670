package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestListenerWithoutASubscriptionLearnsOfALateUpload(t *testing.T) {
	for name, test := range map[string]struct {
		delay    time.Duration
		isClosed bool
	}{
		"closed during the hold": {time.Second, true},
		"closed after the hold":  {20 * time.Second, true},
		"left during the hold":   {time.Second, false},
		"left after the hold":    {20 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := &recordingFixture{startCluster(t, 3), map[*sim.Handset][]handset.Event{}}
			f.createGroup(true, f.AddHandsets(2, handset.RelayConfig{}))
			talker, listener := f.members[0], f.members[1]
			f.observe(talker, listener)
			press := f.startTalking(talker)
			f.RunFor(time.Second)
			deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
			f.RunFor(test.delay)
			if test.isClosed {
				f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
			} else {
				listener.Call(func() { listener.Core.Leave(f.group.Name) })
			}
			f.RunFor(20 * time.Second)
			deadZone.End()
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second)
			event := f.requireEvent(listener, handset.EventBurstMissed, press.Token, time.Minute)
			assert.Equal(t, press.FrameCount, event.FrameCount)
		})
	}
}
