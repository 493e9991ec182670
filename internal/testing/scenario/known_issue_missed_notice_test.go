package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestMemberGetsANoticeOfUrgentSpeechInAGroupThatItHasNotJoined(t *testing.T) {
	for name, speak := range map[string]func(*recordingFixture, *sim.Handset){
		"order": func(f *recordingFixture, talker *sim.Handset) {
			press := talker.PressButton(f.group, sim.PressConfig{Duration: time.Second, Priority: handset.PriorityHigh, IsOrder: true})
			f.requireWithin(5*time.Second, press.IsEnded)
			require.NotZero(f.t, press.FrameCount)
		},
		"emergency message": func(f *recordingFixture, talker *sim.Handset) {
			f.speakMessage(talker, handset.PriorityEmergency, 50)
			f.waitUntilSent(15*time.Second, talker)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			unjoined, joined := f.members[1], f.members[2]
			unjoined.Call(func() { unjoined.Core.Leave(f.group.Name) })
			f.RunFor(5 * time.Second)
			outage := f.InjectHandsetFault(sim.ActionDisconnect, joined)
			speak(f, f.members[0])
			outage.End()
			f.RunFor(time.Minute)
			require.Len(t, f.listEvents(joined, handset.EventBurstMissed, 1), 1)
			notices := f.listEvents(unjoined, handset.EventBurstMissed, 1)
			knownissue.ExpectFailure(t, "inv-missed-notice", func(t knownissue.T) { assert.Len(t, notices, 1) })
		})
	}
}
