package media

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
)

// runStall sends 6 s of PCMU in packets of packetDuration, of which those of stallDuration arrive together.
// It returns the number of frames of each tick, of speech in all, and of speech after the last packet.
func runStall(packetDuration, stallDuration time.Duration) (frameCounts []int, speechCount, waitingCount int) {
	const duration, stallStart = 6 * time.Second, 1200 * time.Millisecond
	uplink, sampleCount, sentCount := NewUplink(Session{Codec: PCMU}), int(packetDuration*8000/time.Second), 0
	for now := time.Duration(0); now < duration+time.Second; now += FrameDuration {
		isStalled := now >= stallStart && now < stallStart+stallDuration
		for ; !isStalled && time.Duration(sentCount)*packetDuration < min(now+FrameDuration, duration); sentCount++ {
			header := rtp.Header{SequenceNumber: uint16(sentCount), Timestamp: uint32(sentCount * sampleCount)}
			uplink.PushPacket(&rtp.Packet{Header: header, Payload: bytes.Repeat([]byte{0x10, 0x90}, sampleCount/2)})
		}
		frames := uplink.PopFrames()
		frameCounts = append(frameCounts, len(frames))
		for _, frame := range frames {
			if !bytes.Equal(frame, opusSilence) {
				speechCount++
				if now >= duration {
					waitingCount++
				}
			}
		}
	}
	return frameCounts, speechCount, waitingCount
}

func TestUplinkRecoversFromAStallWithAnyPacketLength(t *testing.T) {
	const handsetWindowTicks, handsetFrameLimit = 20, 32
	for _, packetDuration := range []time.Duration{10 * time.Millisecond, FrameDuration, 120 * time.Millisecond} {
		t.Run(packetDuration.String(), func(t *testing.T) {
			frameCounts, speechCount, waitingCount := runStall(packetDuration, 460*time.Millisecond)
			require.Equal(t, 300, speechCount)
			require.LessOrEqual(t, waitingCount, catchUpBacklog)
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

func TestRestartedStreamKeepsTheQueuedAudio(t *testing.T) {
	for _, restarted := range []rtp.Header{{SSRC: 2, SequenceNumber: 9000}, {SSRC: 1, SequenceNumber: 5}} {
		uplink, payload := NewUplink(Session{Codec: PCMU}), bytes.Repeat([]byte{0x10, 0x90}, 80)
		for _, sequence := range []uint16{1000, 1001, 1002, 1004, 1006} {
			uplink.PushPacket(&rtp.Packet{Header: rtp.Header{SSRC: 1, SequenceNumber: sequence}, Payload: payload})
		}
		uplink.PushPacket(&rtp.Packet{Header: restarted, Payload: payload})
		require.Len(t, uplink.ConvertBacklog(), 6)
	}
}
