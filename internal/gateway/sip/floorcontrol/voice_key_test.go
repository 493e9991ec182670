package floorcontrol

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/media"
)

// These are 20 ms of PCMU.
var loudPayload, silentPayload = bytes.Repeat([]byte{0xa0, 0xa0, 0x20, 0x20}, 40), bytes.Repeat([]byte{0xff}, 160)

func newVoiceFixture(session media.Session) *fixture {
	f := newFixture(session)
	f.EnableVoiceKey(-40)
	session.UplinkEncodings = map[uint8]string{0: media.PCMU.Name}
	f.SetSession(session)
	return f
}

func (f *fixture) receivePayloads(payload []byte, duration time.Duration) {
	for range duration / media.FrameDuration {
		f.sequence++
		header := rtp.Header{SequenceNumber: f.sequence, Timestamp: uint32(f.sequence) * uint32(len(payload))}
		f.HandleAudio(&rtp.Packet{Header: header, Payload: payload})
		f.Tick()
	}
}

func TestVoiceIsBufferedWithItsStartUntilTheGrant(t *testing.T) {
	f := newVoiceFixture(phoneSession)
	f.receivePayloads(silentPayload, time.Second)
	f.receivePayloads(loudPayload, 2*media.FrameDuration)
	f.receivePayloads(silentPayload, time.Second)
	require.Empty(t, f.presses, "a click")

	f.receivePayloads(loudPayload, time.Second)
	f.reportPress(client.EventQueued, "")
	const loudCount, precedingCount = 50, 12
	require.Len(t, joinFrames(f.ListBursts()), precedingCount+loudCount)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(3 * time.Second) // The caller suppresses silence.
	assert.Equal(t, precedingCount+loudCount, f.frameCount)
	assert.Equal(t, []client.Priority{client.PriorityNormal}, f.presses)
	assert.Equal(t, 1, f.releaseCount)
	assert.Empty(t, f.tones)
}

func TestEchoOfPlaybackRequestsNoFloor(t *testing.T) {
	f := newVoiceFixture(phoneSession)
	for range 50 {
		f.HandlePlayback()
		f.receivePayloads(loudPayload, media.FrameDuration)
	}
	f.receivePayloads(loudPayload, echoTime-media.FrameDuration)
	f.receivePayloads(silentPayload, time.Second)
	f.PlayTone(floorproxy.ToneRefused)
	f.receivePayloads(loudPayload, floorproxy.ToneRefused.Duration()+echoTime)
	require.Empty(t, f.presses)
	f.receivePayloads(loudPayload, 100*time.Millisecond)
	require.Len(t, f.presses, 1)
}

func TestVoiceContinuesAfterAPreemptionButNotAfterTheMaximumBurst(t *testing.T) {
	f := newVoiceFixture(phoneSession)
	for _, reason := range []client.Reason{client.ReasonPreempted, client.ReasonMaxBurst} {
		f.receivePayloads(loudPayload, 100*time.Millisecond)
		f.reportPress(client.EventGranted, "")
		f.receivePayloads(loudPayload, time.Second)
		request := client.RequestID(len(f.presses))
		f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: request, Reason: reason, FrameCount: f.frameCount})
		f.frameCount = 0
	}
	f.receivePayloads(loudPayload, 5*time.Second)
	require.Len(t, f.presses, 2)
	assert.Contains(t, f.tones, floorproxy.ToneRevoked)
	f.receivePayloads(silentPayload, audio.VoiceHangTime)
	f.receivePayloads(loudPayload, 100*time.Millisecond)
	require.Len(t, f.presses, 3)
}

func TestVoiceOfAnMCPTTConsoleRequestsNoFloor(t *testing.T) {
	f := newVoiceFixture(consoleSession)
	f.receivePayloads(loudPayload, time.Second)
	require.Empty(t, f.presses)
}

func TestVoiceThatContinuesAfterAPreemptionKeepsItsUnsentFrames(t *testing.T) {
	f := newVoiceFixture(phoneSession)
	f.receivePayloads(loudPayload, 100*time.Millisecond)
	f.reportPress(client.EventGranted, "")
	f.receivePayloads(loudPayload, time.Second)
	f.sequence++ // This packet arrives after the hold's last tick.
	header := rtp.Header{SequenceNumber: f.sequence, Timestamp: uint32(f.sequence) * uint32(len(loudPayload))}
	f.HandleAudio(&rtp.Packet{Header: header, Payload: loudPayload})
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 1, Reason: client.ReasonPreempted, FrameCount: f.frameCount})
	f.receivePayloads(loudPayload, time.Second)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(3 * time.Second)
	assert.Zero(t, f.discardedCount)
	assert.Equal(t, 5+50+1+50, f.frameCount)
	assert.Len(t, f.presses, 2, "the unsent frames need no hold of their own")
}
