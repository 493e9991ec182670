package floorcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
)

const ownToken = 3

// newReleasedFixture returns a console that has released after packetCount packets, whose hold ends 1 s later.
func newReleasedFixture(packetCount int) *fixture {
	session := consoleSession
	session.CallerReceives = true
	f := newFixture(session)
	f.acquireFloor()
	f.receiveAudio(packetCount)
	f.receiveMessage(mcptt.FloorRelease)
	f.advanceTime(time.Second)
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 1, Token: ownToken, FrameCount: f.frameCount})
	return f
}

func TestCallerHearsTheOutcomeOfItsBurst(t *testing.T) {
	stored := client.Event{Type: client.EventBurstStored, Token: ownToken}
	newFailure := func(reason client.Reason) client.Event {
		return client.Event{Type: client.EventBurstNotStored, Token: ownToken, Reason: reason}
	}
	diskFull := newFailure(client.ReasonDiskFull)
	for name, test := range map[string]struct {
		packetCount int
		events      []client.Event
		expected    []floorproxy.Tone
	}{
		"stored":        {5, []client.Event{stored}, nil},
		"empty":         {0, nil, nil},
		"recording off": {5, []client.Event{newFailure(client.ReasonRecordingOff)}, nil},
		"late": {5, []client.Event{{Type: client.EventLiveLost, Token: ownToken}, stored},
			[]floorproxy.Tone{floorproxy.ToneNotLive}},
		"unconfirmed": {5, nil, []floorproxy.Tone{floorproxy.ToneNotStored}},
		"refused": {5, []client.Event{newFailure(client.ReasonUploadRefused)},
			[]floorproxy.Tone{floorproxy.ToneNotStored}},
		"stored later": {5, []client.Event{diskFull, diskFull, stored},
			[]floorproxy.Tone{floorproxy.ToneNotStored, floorproxy.ToneStored}},
		"backlog lost": {200, []client.Event{stored}, []floorproxy.Tone{floorproxy.ToneNotStored}},
	} {
		f := newReleasedFixture(test.packetCount)
		for _, event := range test.events {
			f.HandleEvent(event)
			f.advanceTime(time.Second)
		}
		f.advanceTime(time.Minute)
		require.Equal(t, test.expected, f.tones, name)
	}
}

func TestNoticeWaitsForATalkerAndIsRepeatedIfInterrupted(t *testing.T) {
	f := newReleasedFixture(5)
	f.HandleEvent(otherBurst)
	f.advanceTime(2 * floorproxy.ConfirmationTimeout)
	require.Empty(t, f.tones)
	f.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &client.Alarm{Sequence: 1, State: client.AlarmShown}})
	f.advanceTime(alarmToneDelay - floorproxy.ToneNotStored.Duration()/2)
	f.HandleEvent(client.Event{Type: client.EventBurstEnded, Token: otherBurst.Token})
	f.advanceTime(time.Minute)
	require.Equal(t, []floorproxy.Tone{floorproxy.ToneNotStored, floorproxy.AlarmTones[client.AlarmShown],
		floorproxy.ToneNotStored}, f.tones)
}

func TestOutcomeOfABurstFollowsItsTalkerToAnotherGroup(t *testing.T) {
	f := newReleasedFixture(5)
	f.Redirect("storm", "", floorproxy.ToneGroupChanged)
	f.HandleEvent(client.Event{Type: client.EventBurstNotStored, Group: "storm", Token: ownToken, Reason: client.ReasonUploadRefused})
	f.HandleEvent(client.Event{Type: client.EventBurstStored, Token: ownToken})
	f.advanceTime(time.Minute)
	require.Equal(t, []floorproxy.Tone{floorproxy.ToneGroupChanged}, f.tones)
}

func TestSpeechThatIsNeitherLiveNorRecordedIsReported(t *testing.T) {
	f := newFixture(phoneSession)
	f.acquireFloor()
	f.HandleEvent(client.Event{Type: client.EventLiveLost, Token: ownToken})
	f.receiveAudio(3)
	f.advanceTime(3 * client.FrameDuration)
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 1, Token: ownToken, FrameCount: f.frameCount})
	f.HandleEvent(client.Event{Type: client.EventBurstNotStored, Token: ownToken, Reason: client.ReasonRecordingOff})
	require.GreaterOrEqual(t, f.discardedCount, 3)
}

func TestConsoleWithoutQueueingIsDeniedBehindASilentHolder(t *testing.T) {
	session := consoleSession
	session.SupportsQueueing = false
	f := newFixture(session)
	f.receiveMessage(mcptt.FloorRequest)
	f.reportPress(client.EventQueued, "")
	f.advanceTime(time.Second)
	f.requireSent(t, mcptt.FloorDeny)
	require.Equal(t, 1, f.releaseCount)
}
