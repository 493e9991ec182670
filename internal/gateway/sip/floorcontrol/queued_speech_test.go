package floorcontrol

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

// queueSpeech returns a former holder whose packetCount packets wait for the grant of its emergency.
func queueSpeech(session media.Session, packetCount int) *fixture {
	session.CallerReceives = true
	f := newFixture(session)
	f.acquireFloor()
	f.HandleKey('9')
	f.advanceTime(releaseDelay)
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	f.receiveAudio(packetCount)
	f.sent, f.tones = nil, nil
	return f
}

func TestSpeechAfterAHoldersEmergencyOutlastsALateGrant(t *testing.T) {
	const packetCount = 20
	for _, grantDelay := range []time.Duration{9 * time.Second, 11 * time.Second, time.Hour} {
		f := queueSpeech(phoneSession, packetCount)
		f.advanceTime(grantDelay)
		f.reportPress(client.EventGranted, "")
		require.Equal(t, packetCount, f.backlogLength, "the hold can end before the next tick")
		f.advanceTime(time.Second)
		require.GreaterOrEqual(t, f.frameCount, packetCount, grantDelay)
	}
}

func TestLateEmergencyHoldContinuesAfterAFullQueue(t *testing.T) {
	f := queueSpeech(phoneSession, 600)
	f.advanceTime(floorproxy.MaxBufferingTime)
	f.reportPress(client.EventGranted, "")
	f.receiveAudio(10)
	f.HandleKey('#')
	f.advanceTime(floorproxy.MaxBufferingTime)
	require.Equal(t, 500+10, f.frameCount)
}

func TestCallerLearnsOfAnOutageAndOfTheStorageOfItsQueuedSpeech(t *testing.T) {
	f := queueSpeech(phoneSession, 20)
	f.advanceTime(floorproxy.MaxBufferingTime + 2*time.Second)
	f.reportPress(client.EventRefused, client.ReasonNoQuorum)
	f.receiveAudio(5)
	f.reportPress(client.EventQueued, "")
	f.reportPress(client.EventRefused, client.ReasonLeaseExpired)
	f.HandleEvent(client.Event{Type: client.EventGranted, Request: 4, Token: 7})
	f.advanceTime(time.Second)
	require.Equal(t, 20, f.frameCount)
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 4, Token: 7, Reason: client.ReasonReleased, FrameCount: 20})
	f.HandleEvent(client.Event{Type: client.EventBurstStored, Token: 7})
	f.advanceTime(2 * floorproxy.ConfirmationTimeout)
	require.Equal(t, []floorproxy.Tone{floorproxy.ToneNotStored, floorproxy.ToneRefused, floorproxy.ToneStored},
		f.tones)
}

func TestQueuedSpeechOfAConsoleWithoutQueueingWaitsForAnotherEmergency(t *testing.T) {
	session, otherEmergency := consoleSession, otherBurst
	session.SupportsQueueing, otherEmergency.Priority = false, client.PriorityEmergency
	f := queueSpeech(session, 20)
	f.HandleEvent(otherEmergency)
	f.reportPress(client.EventQueued, "")
	f.reportPress(client.EventQueued, "")
	f.requireSent(t, mcptt.FloorDeny, mcptt.FloorTaken)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	require.Equal(t, 20, f.frameCount)
}

func TestEmergencyRaisesAnAlarmWhileEarlierSpeechIsQueued(t *testing.T) {
	f := queueSpeech(consoleSession, 20)
	f.receiveMessage(mcptt.FloorRelease)
	f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	require.Equal(t, 2, f.alarmCount)

	next := f.startNextCall(consoleSession)
	next.receiveMessage(mcptt.FloorRequest)
	next.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	require.Equal(t, 1, next.alarmCount)
}

func TestNormalRequestDoesNotInheritThePriorityOfQueuedSpeech(t *testing.T) {
	emergency, normal := client.PriorityEmergency, client.PriorityNormal
	for name, test := range map[string]struct {
		beforeGrant     func(*fixture)
		expectedPresses []client.Priority
	}{
		"queued":   {func(f *fixture) { f.reportPress(client.EventQueued, "") }, []client.Priority{emergency, normal}},
		"released": {func(f *fixture) { f.HandleKey('#') }, []client.Priority{emergency}},
		"refused": {
			func(f *fixture) { f.reportPress(client.EventRefused, client.ReasonNoQuorum) }, []client.Priority{emergency, emergency},
		},
	} {
		f := queueSpeech(phoneSession, 20).startNextCall(phoneSession)
		f.HandleKey('*')
		f.advanceTime(time.Second)
		test.beforeGrant(f)
		f.reportPress(client.EventGranted, "")
		f.receiveAudio(10)
		f.advanceTime(time.Second)
		require.Equal(t, 20, f.frameCount, name)
		require.Equal(t, 1, f.releaseCount, name)
		require.NotContains(t, f.tones, floorproxy.ToneGranted, name)
		f.reportPress(client.EventFloorEnded, client.ReasonReleased)
		require.Equal(t, test.expectedPresses, f.presses, name)
	}
}

func TestRequestBehindQueuedSpeechGetsItsOwnHold(t *testing.T) {
	f := queueSpeech(phoneSession, 20)
	f.HandleKey('#')
	f.HandleKey('*')
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 2, Reason: client.ReasonReleased, FrameCount: 20})
	f.frameCount, f.releaseCount = 0, 0
	f.reportPress(client.EventGranted, "")
	f.receiveAudio(3)
	f.advanceTime(5 * media.FrameDuration)
	require.Equal(t, []floorproxy.Tone{floorproxy.ToneGranted}, f.tones)
	require.Equal(t, 3, f.frameCount)
	require.Zero(t, f.releaseCount)
}

// queueWithdrawnSpeech is queueSpeech, after which the caller releases and withdraws in an outage.
func queueWithdrawnSpeech(packetCount int) *fixture {
	f := queueSpeech(phoneSession, packetCount)
	f.HandleKey('#')
	f.HandleKey('0')
	f.advanceTime(time.Second)
	f.reportPress(client.EventRefused, client.ReasonNoQuorum)
	return f
}

func TestSpeechOfAWithdrawnAlarmWaitsAsAnOrdinaryRequest(t *testing.T) {
	f := queueWithdrawnSpeech(20)
	for _, reason := range []client.Reason{client.ReasonOverloaded, client.ReasonQueueFull} {
		pressCount := len(f.presses)
		f.reportPress(client.EventRefused, reason)
		require.Len(t, f.presses, pressCount)
		f.advanceTime(floorproxy.RetryDelay)
	}
	require.Equal(t, slices.Repeat([]client.Priority{client.PriorityNormal}, 3), f.presses[2:])
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	require.Equal(t, 20, f.frameCount)
}

func TestNewEmergencyOvertakesThePressOfWithdrawnSpeech(t *testing.T) {
	for _, isRetrying := range []bool{false, true} {
		f := queueWithdrawnSpeech(20)
		if isRetrying {
			f.reportPress(client.EventRefused, client.ReasonOverloaded)
		}
		f.HandleKey('9')
		require.Equal(t, 2, f.alarmCount)
		if f.Tick(); !isRetrying {
			f.reportPress(client.EventRefused, client.ReasonCancelled)
		}
		require.Equal(t, []client.Priority{client.PriorityNormal, client.PriorityEmergency}, f.presses[2:])
		f.reportPress(client.EventGranted, "")
		require.Zero(t, f.backlogLength, "withdrawn speech would delay the emergency")
		require.Contains(t, f.tones, floorproxy.ToneGranted)

		f.HandleKey('#')
		f.advanceTime(time.Second)
		f.reportPress(client.EventFloorEnded, client.ReasonReleased)
		require.Equal(t, client.PriorityNormal, f.presses[len(f.presses)-1])
		f.reportPress(client.EventGranted, "")
		require.Equal(t, 20, f.backlogLength)
	}
}

func TestWithdrawnSpeechBeyondTheMaximumBurstTakesSeveralHolds(t *testing.T) {
	f := queueWithdrawnSpeech(250)
	f.HandleKey('*')
	for _, frameCount := range []int{100, 100, 50} {
		f.frameCount = 0
		request := client.RequestID(len(f.presses))
		f.HandleEvent(client.Event{Type: client.EventGranted, Request: request, Priority: client.PriorityNormal, MaxBurst: 2 * time.Second})
		f.advanceTime(2 * time.Second)
		require.Equal(t, frameCount, f.frameCount)
		f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: request, Reason: client.ReasonReleased, FrameCount: frameCount})
	}
	require.NotContains(t, f.tones, floorproxy.ToneGranted)
	f.reportPress(client.EventGranted, "")
	require.Contains(t, f.tones, floorproxy.ToneGranted, "the caller's own request follows")
}

func TestHighPriorityRequestOvertakesWithdrawnSpeech(t *testing.T) {
	highPriority := mcptt.NewField(mcptt.FieldPriority, highFloorPriority, 0)
	for name, requestFloor := range map[string]func() *fixture{
		"queued": func() *fixture {
			f := queueWithdrawnSpeech(20)
			f.receiveMessage(mcptt.FloorRequest, highPriority)
			f.reportPress(client.EventRefused, client.ReasonCancelled)
			return f
		},
		"retrying": func() *fixture {
			f := queueWithdrawnSpeech(20)
			f.reportPress(client.EventRefused, client.ReasonOverloaded)
			f.receiveMessage(mcptt.FloorRequest, highPriority)
			f.Tick()
			return f
		},
		"not requested yet": func() *fixture {
			f := newFixture(phoneSession)
			f.acquireFloor()
			f.HandleKey('9')
			f.advanceTime(releaseDelay)
			f.receiveAudio(20)
			f.HandleKey('#')
			f.HandleKey('0')
			f.receiveMessage(mcptt.FloorRequest, highPriority)
			f.reportPress(client.EventFloorEnded, client.ReasonReleased)
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := requestFloor()
			require.Equal(t, client.PriorityHigh, f.presses[len(f.presses)-1])
			f.tones = nil
			f.reportPress(client.EventGranted, "")
			require.Equal(t, []floorproxy.Tone{floorproxy.ToneGranted}, f.tones)
			f.receiveAudio(3)
			f.HandleKey('#')
			f.advanceTime(time.Second)
			require.Equal(t, 3, f.frameCount)
			require.Len(t, joinFrames(f.ListBursts()), 20, "a crash would lose the speech")

			f.reportPress(client.EventFloorEnded, client.ReasonReleased)
			require.Equal(t, client.PriorityNormal, f.presses[len(f.presses)-1])
			f.reportPress(client.EventGranted, "")
			f.advanceTime(time.Second)
			require.Equal(t, 3+20, f.frameCount)
			require.Empty(t, f.Close())
		})
	}
}

func TestOvertakenSpeechOutlastsItsCall(t *testing.T) {
	f := queueWithdrawnSpeech(20)
	f.receiveMessage(mcptt.FloorRequest, mcptt.NewField(mcptt.FieldPriority, highFloorPriority, 0))
	require.Len(t, joinFrames(f.Close()), 20)
}

// overtakeWithdrawnSpeech returns a proxy with 20 frames of withdrawn speech, whose caller has then spoken emergencyFrame
// three times after another emergency request.
func overtakeWithdrawnSpeech(emergencyFrame []byte) *fixture {
	f := queueWithdrawnSpeech(20)
	f.receiveMessage(mcptt.FloorRequest, mcptt.NewField(mcptt.FieldPriority, highFloorPriority, 0))
	f.reportPress(client.EventRefused, client.ReasonCancelled)
	f.reportPress(client.EventGranted, "")
	f.HandleKey('9')
	f.advanceTime(releaseDelay)
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	for range 3 {
		f.sequence++
		f.HandleAudio(&rtp.Packet{Header: rtp.Header{SequenceNumber: f.sequence}, Payload: emergencyFrame})
	}
	f.HandleKey('#')
	f.advanceTime(time.Second)
	return f
}

// startNextCall ends the call of f, and returns the next one of its handset.
func (f *fixture) startNextCall(session media.Session) *fixture {
	next := newFixture(session)
	next.alarms = f.alarms
	next.AddBursts(f.Close())
	return next
}

func TestEmergencySpeechPrecedesWithdrawnSpeechInTheNextCall(t *testing.T) {
	next := overtakeWithdrawnSpeech([]byte{0xf8, 1, 2}).startNextCall(phoneSession)
	for _, frameCount := range []int{3, 20} {
		next.reportPress(client.EventGranted, "")
		require.Equal(t, frameCount, next.backlogLength)
		next.advanceTime(time.Second)
		next.reportPress(client.EventFloorEnded, client.ReasonReleased)
	}
	require.Equal(t, []client.Priority{client.PriorityEmergency, client.PriorityNormal}, next.presses)
}

func TestOvertakenSpeechKeepsNormalPriorityInTheNextCall(t *testing.T) {
	f := overtakeWithdrawnSpeech([]byte{0xf8, 1, 2})
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	next := f.startNextCall(phoneSession)
	require.Len(t, joinFrames(next.ListBursts()), 20)
	require.Equal(t, []client.Priority{client.PriorityNormal}, next.presses)
}

func TestEmergencyRequestEndsTheHoldOfWithdrawnSpeech(t *testing.T) {
	const frameCount = 400
	f := queueWithdrawnSpeech(frameCount)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	releaseCount := f.releaseCount
	f.HandleKey('9')
	require.Equal(t, releaseCount+1, f.releaseCount)
	require.Zero(t, f.backlogLength, "the rest would be recorded, and sent again")
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	require.Equal(t, client.PriorityEmergency, f.presses[len(f.presses)-1])
	require.Len(t, joinFrames(f.ListBursts()), frameCount-f.frameCount)
}

func TestRedialKeepsTheRestOfWithdrawnSpeech(t *testing.T) {
	const frameCount = 400
	f := queueWithdrawnSpeech(frameCount)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	require.Len(t, joinFrames(f.Close()), frameCount-f.frameCount)
}

func TestUnsentSpeechOfAGroupWithoutRecordingIsReported(t *testing.T) {
	f := queueSpeech(phoneSession, 400)
	f.HandleKey('#')
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	f.HandleEvent(client.Event{
		Type: client.EventFloorEnded, Request: 2, Token: ownToken, Reason: client.ReasonRevoked, FrameCount: 400,
	})
	require.True(t, f.PrepareEnd())
	f.HandleEvent(client.Event{Type: client.EventBurstNotStored, Token: ownToken, Reason: client.ReasonRecordingOff})
	f.advanceTime(time.Second)
	require.Equal(t, 400-f.frameCount, f.discardedCount)
	require.Contains(t, f.tones, floorproxy.ToneNotStored)
}

func TestHolderIsToldOfAudioThatCannotBeDecoded(t *testing.T) {
	for name, packet := range map[string]rtp.Packet{
		"unknown payload type": {Header: rtp.Header{PayloadType: 18}, Payload: make([]byte, 20)},
		"invalid payload":      {Payload: []byte{0xfb, 0}},
	} {
		f := newFixture(phoneSession)
		f.SetEndpoint(floorproxy.Endpoint{CanSend: true, CanHear: true})
		f.acquireFloor()
		const packetCount = 250
		for range packetCount {
			packet.SequenceNumber++
			f.HandleAudio(&packet)
			f.Tick()
		}
		require.Equal(t, []floorproxy.Tone{floorproxy.ToneGranted, floorproxy.ToneNotStored, floorproxy.ToneRevoked},
			f.tones, name)
		require.EqualValues(t, floorproxy.MediaTimeout/client.FrameDuration, f.discardedCount, name)
	}
}

func TestWithdrawnSpeechKeepsNormalPriorityAfterAnotherEmergency(t *testing.T) {
	f := overtakeWithdrawnSpeech([]byte{0xf8, 1, 2})
	require.Equal(t, client.PriorityEmergency, f.presses[len(f.presses)-1])
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	require.Equal(t, client.PriorityNormal, f.presses[len(f.presses)-1])
}

func TestResumedEmergencySpeechBeyondTheUploadLimitTakesAnotherHold(t *testing.T) {
	frameLimit := int((time.Minute + floorproxy.MaxBufferingTime) / media.FrameDuration)
	f := newFixture(phoneSession)
	f.AddBursts([]floorproxy.Burst{{Frames: slices.Repeat([][]byte{{0xf8, 1, 2}}, frameLimit+5),
		Priority: client.PriorityEmergency}})
	f.reportPress(client.EventGranted, "")
	require.Equal(t, frameLimit, f.backlogLength)
	require.Len(t, joinFrames(f.ListBursts()), 5)
}

func TestEmergencyRequestOvertakesWithdrawnSpeech(t *testing.T) {
	f := queueWithdrawnSpeech(20)
	f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	f.reportPress(client.EventRefused, client.ReasonCancelled)
	require.Equal(t, client.PriorityEmergency, f.presses[len(f.presses)-1])
	f.reportPress(client.EventGranted, "")
	require.Zero(t, f.backlogLength)
	require.Len(t, joinFrames(f.ListBursts()), 20)
}

func TestEndedCallSendsOvertakenSpeechAtNormalPriority(t *testing.T) {
	f := overtakeWithdrawnSpeech([]byte{0xf8, 1, 2})
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	require.True(t, f.PrepareEnd())
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	require.Equal(t, client.PriorityNormal, f.presses[len(f.presses)-1])
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	require.False(t, f.PrepareEnd())
	require.Equal(t, 3+20, f.frameCount)
}

func TestRepeatedEmergencyInAnOutageQueuesItsOwnSpeech(t *testing.T) {
	f := queueWithdrawnSpeech(20)
	f.HandleKey('9')
	f.reportPress(client.EventRefused, client.ReasonCancelled)
	f.receiveAudio(3)
	f.reportPress(client.EventRefused, client.ReasonNoQuorum)
	require.Equal(t, client.PriorityEmergency, f.presses[len(f.presses)-1])
	f.reportPress(client.EventGranted, "")
	require.Equal(t, 3, f.backlogLength)
	require.Len(t, joinFrames(f.ListBursts()), 20)
}
