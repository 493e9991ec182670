package floorcontrol

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
)

func newHolder(codec *media.Codec) *fixture {
	f := newFixture(phoneSession)
	f.session.UplinkEncodings[0] = codec.Name
	f.acquireFloor()
	return f
}

// runStall sends 6 s of PCMU in packets of packetDuration, of which those of stallDuration arrive together.
// It returns the number of frames of each tick, of speech in all, and of speech after the last packet.
func runStall(packetDuration, stallDuration time.Duration) (frameCounts []int, speechCount, waitingCount int) {
	const duration, stallStart = 6 * time.Second, 1200 * time.Millisecond
	f, sampleCount, sentCount := newHolder(media.PCMU), int(packetDuration*8000/time.Second), 0
	for now := time.Duration(0); now < duration+time.Second; now += client.FrameDuration {
		isStalled := now >= stallStart && now < stallStart+stallDuration
		for ; !isStalled &&
			time.Duration(sentCount)*packetDuration < min(now+client.FrameDuration, duration); sentCount++ {
			header := rtp.Header{SequenceNumber: uint16(sentCount), Timestamp: uint32(sentCount * sampleCount)}
			f.HandleAudio(&rtp.Packet{Header: header, Payload: bytes.Repeat([]byte{0x10, 0x90}, sampleCount/2)})
		}
		f.frameCount, f.silenceCount = 0, 0
		f.Tick()
		frameCounts, speechCount = append(frameCounts, f.frameCount+f.silenceCount), speechCount+f.frameCount
		if now >= duration {
			waitingCount += f.frameCount
		}
	}
	return frameCounts, speechCount, waitingCount
}

func TestHoldRecoversFromAStallWithAnyPacketLength(t *testing.T) {
	const handsetWindowTicks, handsetFrameLimit, maxJitterFrames = 20, 32, 4
	for _, packetDuration := range []time.Duration{10 * time.Millisecond, client.FrameDuration,
		120 * time.Millisecond} {
		t.Run(packetDuration.String(), func(t *testing.T) {
			frameCounts, speechCount, waitingCount := runStall(packetDuration, 460*time.Millisecond)
			require.Equal(t, 300, speechCount)
			require.LessOrEqual(t, waitingCount, maxJitterFrames)
			for start := range len(frameCounts) - handsetWindowTicks {
				total := 0
				for _, count := range frameCounts[start:][:handsetWindowTicks] {
					total += count
				}
				require.LessOrEqual(t, total, handsetFrameLimit)
			}
		})
	}
}

func TestSuppressedSilenceIsRestored(t *testing.T) {
	for name, test := range map[string]struct{ pauseTicks, skippedFrames, expectedSilence int }{
		"long pause":                {100, 100, 100},
		"short pause":               {3, 3, 3},
		"jitter":                    {3, 0, 0},
		"timestamp jump in no time": {0, 1000, 0},
	} {
		for codec, frameTicks := range map[*media.Codec]int{media.Opus: 960, media.PCMU: 160} {
			f := newHolder(codec)
			for sequence := range 20 {
				position := sequence
				if sequence >= 10 {
					position += test.skippedFrames
				}
				if sequence == 10 {
					f.advanceTime(time.Duration(test.pauseTicks) * client.FrameDuration)
				}
				header := rtp.Header{SequenceNumber: uint16(sequence), Timestamp: uint32(position * frameTicks)}
				f.HandleAudio(&rtp.Packet{Header: header, Payload: bytes.Repeat([]byte{0xf8}, 160)})
				f.Tick()
			}
			require.Equal(t, []int{20, test.expectedSilence}, []int{f.frameCount, f.silenceCount}, "%s, %s", name,
				codec.Name)
		}
	}
}

func TestStallsCostNoSpeechWithinTheMaximumBurst(t *testing.T) {
	const speechCount, frameLimit, stallTicks = 2950, 3000, 120
	f, sentCount := newHolder(media.Opus), 0
	for tick := range 450 {
		for isStalled := tick%150 >= 150-stallTicks; !isStalled && sentCount <= tick; sentCount++ {
			header := rtp.Header{SequenceNumber: uint16(sentCount), Timestamp: uint32(sentCount * 960)}
			f.HandleAudio(&rtp.Packet{Header: header, Payload: []byte{0xf8, 1}})
		}
		f.Tick()
	}
	require.Equal(t, stallTicks, f.silenceCount, "only the first stall can be taken for a pause")

	f = newHolder(media.Opus)
	for tick := range speechCount {
		if tick == 10+stallTicks {
			f.receiveAudio(stallTicks)
		}
		if tick < 10 || tick >= 10+stallTicks {
			f.receiveAudio(1)
		}
		f.Tick()
	}
	require.Zero(t, f.releaseCount, "the talker has not reached the time limit")
	f.HandleKey('#')
	f.advanceTime(time.Second)
	require.Equal(t, frameLimit, f.frameCount+f.silenceCount)
	f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 1, Reason: client.ReasonReleased, FrameCount: frameLimit})
	f.reportPress(client.EventGranted, "")
	f.advanceTime(5 * time.Second)
	require.Equal(t, speechCount, f.frameCount)
}
