package mumble

import (
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/gateway/proxyset"
	"ringtalk/internal/testing/gatewaytest"
)

func TestSpeechAheadOfRealTimeIsPacedAndNeverOverlaps(t *testing.T) {
	s := &session{account: &account{}, connection: &connection{}}
	s.view = newView(s.connection)
	start, frames := time.Now(), createFrames(1, 100)
	for token := range uint64(2) {
		source := speechSource{BurstID: proxyset.BurstID{Group: "north", Token: token + 1}}
		for index, frame := range frames {
			s.queueSpeech(start, speechFrame{source, "crew", uint32(index), frame})
		}
		s.queueSpeech(start, speechFrame{source: source})
	}
	var users []uint32
	sentCount := 0
	for elapsed := time.Duration(0); elapsed <= 4*time.Second; elapsed += client.FrameDuration {
		s.sendDueSpeech(start.Add(elapsed))
		for _, voice := range takeVoice(t, s.connection) {
			if !slices.Contains(users, voice.User) {
				users = append(users, voice.User)
				assert.GreaterOrEqual(t, elapsed, time.Duration(sentCount-1)*client.FrameDuration, "the start of a burst")
			}
			if !isSilence(voice.Opus) {
				require.Equal(t, frames[sentCount%len(frames)], voice.Opus)
				require.LessOrEqual(t, time.Duration(sentCount)*client.FrameDuration, elapsed+maxLead)
				sentCount++
			}
		}
	}
	assert.Equal(t, 2*len(frames), sentCount)
	assert.Len(t, users, 2, "a client discards the start of a user's transmission while it plays the previous one")
}

func TestOtherMessagesFlushNoPartOfTheFirstBatch(t *testing.T) {
	s := &session{account: &account{}, connection: &connection{}}
	s.view = newView(s.connection)
	for index, frame := range createFrames(1, framesPerWrite) {
		s.sendText("text")
		require.Empty(t, takeVoice(t, s.connection))
		s.queueSpeech(time.Now(), speechFrame{talker: "crew", index: uint32(index), payload: frame})
	}
	require.Len(t, takeVoice(t, s.connection), 1+framesPerWrite)
}

func takeVoice(t *testing.T, c *connection) (packets []protocol.Voice) {
	for stream := (&net.Buffers{c.pending}); len(c.pending) > 0 && len(*stream) > 0; {
		message, err := protocol.ReadMessage(stream)
		require.NoError(t, err)
		if datagram, isVoice := message.(protocol.Datagram); isVoice {
			voice, err := datagram.ParseVoice(true)
			require.NoError(t, err)
			packets = append(packets, voice)
		}
	}
	c.pending = nil
	return packets
}

func TestStalledAppMissesAudioInsteadOfHearingItLate(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the length of the send queue")
	}
	f := startFixture(t)
	f.receiveBufferSize = 2048
	app := f.connectApp()
	f.talkAsCrew("south", createFrames(1, 10)) // A group that the app has not selected causes no notice.
	app.readMutex.Lock()
	frames := createFrames(1, 200)
	for index := range frames {
		frames[index] = append(frames[index], make([]byte, 300)...)
	}
	f.talkAsCrew("north", frames)
	app.readMutex.Unlock()
	app.waitForText("Missed bursts: 1.")
	gatewaytest.WaitUntil(t, "the burst has ended", func() bool {
		_, hasEnded := app.listFrames("crew")
		return hasEnded
	})
	received, _ := app.listFrames("crew")
	assert.Less(t, len(received), len(frames)*3/4)
	f.requireHeard(app, "north")
}
