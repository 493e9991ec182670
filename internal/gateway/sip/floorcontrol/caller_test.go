package floorcontrol

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

// The documented delays of the proxy.
const releaseDelay, alarmToneDelay = 60 * time.Millisecond, time.Second

var (
	phoneSession   = media.Session{Codec: media.Opus, CallerSends: true}
	consoleSession = media.Session{
		Codec: media.Opus, CallerSends: true, SupportsQueueing: true, FloorAddress: netip.MustParseAddrPort("127.0.0.1:4002"),
	}
	otherBurst         = client.Event{Type: client.EventBurstStarted, Token: 4, Talker: "crew-7", Priority: client.PriorityNormal}
	emergencyIndicator = mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency)
)

// fixture is a proxy with a record of everything that it does to its handset and its caller.
type fixture struct {
	*Caller
	presses                            []client.Priority
	releaseCount                       int
	alarmCount, withdrawalCount        int
	frameCount, discardedCount         int
	emptyBacklogCount, silenceCount    int
	sent                               []mcptt.Message
	tones                              []floorproxy.Tone
	sequence                           uint16
	backlogLength, backlogAtFirstFrame int
	priorityLimit, pressForAlarmCount  int
	alarms                             []client.Alarm
}

func newFixture(session media.Session) *fixture {
	f := &fixture{}
	f.Caller = NewCaller(&floorproxy.Proxy{
		Handset:           f,
		PlayTone:          func(tone floorproxy.Tone) { f.tones = append(f.tones, tone) },
		OnSpeechDiscarded: func(frameCount int, _ client.Reason) { f.discardedCount += frameCount },
	}, func(message mcptt.Message) { f.sent = append(f.sent, message) })
	session.UplinkEncodings = map[uint8]string{0: media.Opus.Name}
	f.SetSession(session)
	return f
}

func joinFrames(bursts []floorproxy.Burst) (frames [][]byte) {
	for _, burst := range bursts {
		frames = append(frames, burst.Frames...)
	}
	return frames
}

func (f *fixture) Press(_ string, priority client.Priority) (client.RequestID, error) {
	f.presses = append(f.presses, priority)
	return client.RequestID(len(f.presses)), nil
}

func (*fixture) DescribeAudience(string) client.Audience { return client.Audience{} }

func (f *fixture) PressForAudience(audience client.Audience, priority client.Priority) (client.RequestID, error) {
	return f.Press(audience.Group, priority)
}

func (f *fixture) PressForAlarm(group string) (client.RequestID, error) {
	f.pressForAlarmCount++
	return f.Press(group, client.PriorityEmergency)
}

func (f *fixture) Profile() client.Profile {
	return client.Profile{Groups: []client.Membership{{Name: f.Group, PriorityLimit: f.priorityLimit}}}
}

func (f *fixture) OwnAlarms() []client.Alarm { return f.alarms }

func (f *fixture) Release(string) { f.releaseCount++ }

func (*fixture) GetHoldEnd(string) client.Event { return client.Event{} }

func (f *fixture) SendFrame(_ string, frame []byte) error {
	if bytes.Equal(frame, floorproxy.SilenceFrame) {
		f.silenceCount++
		return nil
	}
	if f.frameCount++; f.frameCount == 1 {
		f.backlogAtFirstFrame = f.backlogLength
	}
	return nil
}

func (f *fixture) SetBacklog(_ string, _ uint32, frames [][]byte) error {
	if f.backlogLength = len(frames); len(frames) == 0 {
		f.emptyBacklogCount++
	}
	return nil
}

func (f *fixture) receiveMessage(messageType mcptt.MessageType, fields ...mcptt.Field) {
	f.HandleMessage(mcptt.Message{Type: messageType, Fields: fields})
}

// reportPress delivers an event of the latest press.
func (f *fixture) reportPress(eventType client.EventType, reason client.Reason) {
	f.HandleEvent(client.Event{
		Type: eventType, Request: client.RequestID(len(f.presses)), Priority: f.presses[len(f.presses)-1],
		Reason: reason, Position: 2, MaxBurst: time.Minute,
	})
}

func (f *fixture) acquireFloor() {
	f.receiveMessage(mcptt.FloorRequest)
	f.reportPress(client.EventGranted, "")
}

func (f *fixture) receiveAudio(packetCount int) {
	for range packetCount {
		f.sequence++
		f.HandleAudio(&rtp.Packet{Header: rtp.Header{SequenceNumber: f.sequence}, Payload: []byte{0xf8, 1}})
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / media.FrameDuration {
		f.Tick()
	}
}

// requireSent checks the types of the messages that were sent since the previous check.
func (f *fixture) requireSent(t *testing.T, expected ...mcptt.MessageType) {
	t.Helper()
	var actual []mcptt.MessageType
	for _, message := range f.sent {
		actual = append(actual, message.Type)
	}
	require.Equal(t, expected, actual)
	f.sent = nil
}

func TestOnlyHolderAudioIsForwardedAndReleaseKeepsItsEnd(t *testing.T) {
	f := newFixture(phoneSession)
	f.HandleKey('*')
	f.reportPress(client.EventQueued, "")
	f.receiveAudio(5)
	f.advanceTime(time.Second)
	f.reportPress(client.EventGranted, "")
	f.receiveAudio(10)
	f.HandleKey('#')
	f.receiveAudio(1)
	f.advanceTime(releaseDelay)
	require.Zero(t, f.releaseCount)
	f.receiveAudio(5)
	f.advanceTime(time.Second)
	require.Equal(t, 11, f.frameCount)
	require.Equal(t, 1, f.releaseCount)
	require.Equal(t, []floorproxy.Tone{floorproxy.ToneQueued, floorproxy.ToneGranted}, f.tones)
}

func TestGrantAfterCancelDoesNotOpenAudio(t *testing.T) {
	f := newFixture(phoneSession)
	f.HandleKey('*')
	f.HandleKey('#')
	f.reportPress(client.EventGranted, "")
	f.receiveAudio(3)
	f.advanceTime(time.Second)
	require.Zero(t, f.frameCount)
	require.Empty(t, f.tones)
}

func TestRepeatedRequestIsOnePressAndGrantIsRetransmittedUntilAudio(t *testing.T) {
	f := newFixture(consoleSession)
	f.receiveMessage(mcptt.FloorRequest)
	f.acquireFloor()
	f.advanceTime(retransmissionInterval)
	f.receiveAudio(1)
	f.advanceTime(2 * retransmissionInterval)
	f.requireSent(t, mcptt.FloorGranted, mcptt.FloorGranted)
	require.Len(t, f.presses, 1)
}

func TestEmergencyReplacesQueuedPress(t *testing.T) {
	f := newFixture(consoleSession)
	f.receiveMessage(mcptt.FloorRequest, mcptt.NewField(mcptt.FieldPriority, 200, 0))
	f.reportPress(client.EventQueued, "")
	f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	f.reportPress(client.EventRefused, client.ReasonCancelled)
	require.Equal(t, []client.Priority{client.PriorityHigh, client.PriorityEmergency}, f.presses)
	f.requireSent(t, mcptt.FloorQueuePositionInfo)
}

func TestSilentHolderIsRevokedUntilItReleases(t *testing.T) {
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.receiveAudio(1)
	f.advanceTime(floorproxy.MediaTimeout)
	require.Equal(t, 1, f.releaseCount)
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	f.advanceTime(retransmissionInterval)
	f.requireSent(t, mcptt.FloorGranted, mcptt.FloorRevoke, mcptt.FloorIdle, mcptt.FloorRevoke)
	f.receiveMessage(mcptt.FloorRelease)
	f.advanceTime(time.Minute)
	f.requireSent(t, mcptt.FloorIdle, mcptt.FloorIdle, mcptt.FloorIdle, mcptt.FloorIdle)
}

func TestCallerWithoutQueueingIsDeniedOnlyBehindTalker(t *testing.T) {
	session := consoleSession
	session.SupportsQueueing = false
	f := newFixture(session)
	f.receiveMessage(mcptt.FloorRequest)
	f.reportPress(client.EventQueued, "")
	f.requireSent(t)
	f.HandleEvent(otherBurst)
	f.requireSent(t, mcptt.FloorTaken, mcptt.FloorDeny)
	f.reportPress(client.EventRefused, client.ReasonCancelled)
	f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	f.reportPress(client.EventQueued, "")
	require.Equal(t, 1, f.releaseCount)
}

func TestCallHoldReleasesFloor(t *testing.T) {
	for _, held := range []media.Session{{Codec: media.Opus}, {Codec: media.Opus, CallerSends: true}} {
		f := newFixture(media.Session{Codec: media.Opus, CallerSends: true, CallerReceives: true})
		f.HandleKey('*')
		f.reportPress(client.EventGranted, "")
		f.SetSession(held)
		f.advanceTime(releaseDelay)
		require.Equal(t, 1, f.releaseCount)
	}
}

func TestNegotiatedPriorityLimitsFloorPriority(t *testing.T) {
	for limit, expected := range map[uint8]client.Priority{0: client.PriorityHigh, 5: client.PriorityNormal, 128: client.PriorityHigh} {
		session := consoleSession
		session.MaxFloorPriority = limit
		f := newFixture(session)
		f.receiveMessage(mcptt.FloorRequest, mcptt.NewField(mcptt.FieldPriority, 200, 0))
		require.Equal(t, []client.Priority{expected}, f.presses)
	}
}
