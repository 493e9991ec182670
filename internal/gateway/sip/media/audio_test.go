package media

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
)

var opusSession = Session{Codec: Opus, PayloadType: 96}

func createPacket(payloadType uint8, sequence int, payload ...byte) *rtp.Packet {
	return &rtp.Packet{Header: rtp.Header{PayloadType: payloadType, SequenceNumber: uint16(sequence)}, Payload: payload}
}

func drainUplink(uplink *Uplink) (frames [][]byte) {
	for !uplink.IsEmpty() {
		frames = append(frames, uplink.PopFrames()...)
	}
	return frames
}

// computeCorrelation returns the highest normalized correlation over codec delays of up to 10 ms.
func computeCorrelation(original, decoded []int16) (best float64) {
	for delay := range narrowbandFrameSamples / 2 {
		var product, originalEnergy, decodedEnergy float64
		for index, sample := range decoded[delay:] {
			x, y := float64(original[index]), float64(sample)
			product, originalEnergy, decodedEnergy = product+x*y, originalEnergy+x*x, decodedEnergy+y*y
		}
		best = max(best, product/math.Sqrt(originalEnergy*decodedEnergy))
	}
	return best
}

func TestG711SurvivesTranscodingInBothDirections(t *testing.T) {
	original := Tone{300, 700, 1100, 500}.synthesizeSamples()
	for _, codec := range []*Codec{PCMU, PCMA} {
		for _, packetSamples := range []int{80, 160, 240, 480} {
			uplink, downlink := NewUplink(Session{Codec: codec}), NewDownlink(time.Time{})
			downlink.Session.Codec = codec
			for sequence, samples := range slices.Collect(slices.Chunk(original, packetSamples)) {
				packet := createPacket(0, sequence)
				for _, sample := range samples {
					packet.Payload = append(packet.Payload, codec.compressSample(sample))
				}
				uplink.PushPacket(packet)
			}
			var decoded []int16
			for sequence, frame := range drainUplink(uplink) {
				require.True(t, isNativeFrame(frame))
				for _, compressed := range downlink.ConvertFrame(time.Time{}, 1, uint32(sequence), frame).Payload {
					decoded = append(decoded, codec.expandSample(compressed))
				}
			}
			require.Len(t, decoded, len(original))
			require.Greater(t, computeCorrelation(original, decoded), 0.9, "%s, %d samples per packet", codec.Name, packetSamples)
		}
	}
}

func TestUplinkSplitsLongOpusPacket(t *testing.T) {
	encoder, err := opus.NewEncoder()
	require.NoError(t, err)
	payload := make([]byte, 1000)
	size, err := encoder.EncodeSILK(Tone{500}.synthesizeSamples(), opus.BandwidthNarrowband, payload)
	require.NoError(t, err)
	uplink := NewUplink(opusSession)
	uplink.PushPacket(createPacket(96, 0, payload[:size]...))
	require.Len(t, uplink.PopFrames(), 1)
	require.Len(t, drainUplink(uplink), 2)
}

func TestUplinkOrdersPacketsAcrossSequenceWrap(t *testing.T) {
	uplink := NewUplink(opusSession)
	for _, sequence := range []int{65534, 0, 65535, 0, 65533, 3} {
		uplink.PushPacket(createPacket(96, sequence, 0xf8, byte(sequence)))
	}
	uplink.PushPacket(createPacket(101, 1, 0xf8, 1)) // A telephone event. Packet 2 is lost.
	require.Equal(t, [][]byte{{0xf8, 254}, {0xf8, 255}, {0xf8, 0}, {0xf8, 3}}, drainUplink(uplink))
	uplink.PushPacket(createPacket(96, 2, 0xf8, 2))
	require.True(t, uplink.IsEmpty())
}

func TestUplinkRestoresSuppressedSilence(t *testing.T) {
	for name, test := range map[string]struct{ pauseTicks, skippedFrames, expectedSilence int }{
		"long pause":                {100, 100, 100},
		"short pause":               {3, 3, 3},
		"jitter":                    {3, 0, 0},
		"timestamp jump in no time": {0, 1000, 0},
	} {
		for _, codec := range []*Codec{Opus, PCMU} {
			uplink, frameCount := NewUplink(Session{Codec: codec}), 0
			for sequence := range 20 {
				packet, position := createPacket(0, sequence, slices.Repeat([]byte{0xf8}, narrowbandFrameSamples)...), sequence
				if sequence >= 10 {
					position += test.skippedFrames
				}
				for tick := 0; sequence == 10 && tick < test.pauseTicks; tick++ {
					frameCount += len(uplink.PopFrames())
				}
				packet.Timestamp = uint32(position * codec.clockRate / framesPerSecond)
				uplink.PushPacket(packet)
				frameCount += len(uplink.PopFrames())
			}
			require.Equal(t, 20+test.expectedSilence, frameCount, "%s, %s", name, codec.Name)
		}
	}
}

func TestUplinkQueueIsBounded(t *testing.T) {
	uplink := NewUplink(opusSession)
	for sequence := range 1000 {
		uplink.PushPacket(createPacket(96, sequence, opusSilence...))
	}
	require.Len(t, drainUplink(uplink), maxQueuedPackets)
}

func TestDownlinkIsOneContinuousStream(t *testing.T) {
	var start time.Time
	downlink := NewDownlink(start)
	downlink.Session = opusSession
	first := downlink.GeneratePacket(start)
	requireHeader := func(packet *rtp.Packet, sequence, frameCount int, marker bool) {
		t.Helper()
		require.EqualValues(t, sequence, packet.SequenceNumber-first.SequenceNumber)
		require.EqualValues(t, 960*frameCount, packet.Timestamp-first.Timestamp)
		require.Equal(t, marker, packet.Marker)
	}
	requireHeader(downlink.ConvertFrame(start.Add(time.Millisecond), 7, 0, opusSilence), 1, 1, true)
	require.Nil(t, downlink.GeneratePacket(start.Add(2*FrameDuration)))
	requireHeader(downlink.ConvertFrame(start.Add(2*FrameDuration), 7, 2, opusSilence), 3, 3, false)
	requireHeader(downlink.GeneratePacket(start.Add(7*FrameDuration)), 4, 8, false)
	requireHeader(downlink.ConvertFrame(start.Add(8*FrameDuration), 8, 50, opusSilence), 5, 9, true)
}

func TestEachKeyIsDetectedOnce(t *testing.T) {
	var detector KeyDetector
	var keys []byte
	for _, event := range []struct {
		timestamp uint32
		code      byte
	}{{0, 10}, {0, 10}, {800, 11}, {0, 10}, {800, 11}, {1600, 16}, {2400, 10}} {
		packet := createPacket(101, 0, event.code, 0, 0, 160)
		packet.Timestamp = event.timestamp
		if key, isNew := detector.DetectKey(packet); isNew {
			keys = append(keys, key)
		}
	}
	require.Equal(t, "*#*", string(keys))
}

func TestParseDTMFRelay(t *testing.T) {
	for body, expected := range map[string]byte{"Signal=*\r\nDuration=160\r\n": '*', "signal= 11\n": '#', "Signal=9": '9', "9\r\n": '9', "Duration=\n9": 0, "Signal=16": 0, "": 0} {
		key, isValid := ParseDTMFRelay([]byte(body))
		require.Equal(t, expected, key, body)
		require.Equal(t, expected != 0, isValid, body)
	}
}

// FuzzPayloads passes two consecutive payloads to everything that reads one from a caller or a talker.
func FuzzPayloads(f *testing.F) {
	f.Add(opusSilence, []byte("Signal=10"))
	speech := newTranscoder(opus.BandwidthNarrowband).encodeFrame(Opus, Tone{500}.synthesizeSamples()[:narrowbandFrameSamples])
	f.Add(speech, slices.Repeat(speech, 4))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, codec := range []*Codec{Opus, PCMU} {
			uplink, downlink := NewUplink(Session{Codec: codec}), NewDownlink(time.Time{})
			downlink.Session.Codec = codec
			for sequence, payload := range [][]byte{first, second} {
				ParseDTMFRelay(payload)
				new(KeyDetector).DetectKey(createPacket(0, sequence, payload...))
				uplink.PushPacket(createPacket(0, sequence, payload...))
				downlink.ConvertFrame(time.Time{}, 1, uint32(sequence), payload)
			}
			for _, frame := range drainUplink(uplink) {
				require.True(t, isNativeFrame(frame))
			}
		}
	})
}
