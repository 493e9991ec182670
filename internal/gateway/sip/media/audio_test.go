package media

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
)

var opusSession = Session{Codec: Opus, PayloadType: 96}

func createPacket(payloadType uint8, sequence int, payload ...byte) *rtp.Packet {
	return &rtp.Packet{Header: rtp.Header{PayloadType: payloadType, SequenceNumber: uint16(sequence)}, Payload: payload}
}

// frameLog is a FrameSink.
type frameLog struct {
	frames       [][]byte
	invalidCount int
}

func (l *frameLog) HandleFrame(frame []byte)          { l.frames = append(l.frames, frame) }
func (l *frameLog) HandleInvalidAudio(frameCount int) { l.invalidCount += frameCount }
func (*frameLog) HandlePause(int)                     {}
func (*frameLog) HandleKeepalive()                    {}

func newLoggedUplink() (*Uplink, *frameLog) {
	log := &frameLog{}
	return NewUplink(log), log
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
	original := floorproxy.Tone{300, 700, 1100, 500}.SynthesizeSamples(narrowbandRate)
	for _, codec := range []*Codec{PCMU, PCMA} {
		for _, packetSamples := range []int{80, 160, 240, 480} {
			uplink, log := newLoggedUplink()
			downlink := NewDownlink(time.Time{})
			downlink.Session.Codec = codec
			for sequence, samples := range slices.Collect(slices.Chunk(original, packetSamples)) {
				packet := createPacket(0, sequence)
				for _, sample := range samples {
					packet.Payload = append(packet.Payload, codec.compressSample(sample))
				}
				uplink.PushPacket(packet, codec.Name)
			}
			var decoded []int16
			for sequence, frame := range log.frames {
				require.True(t, audio.IsNativeFrame(frame))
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
	size, err := encoder.EncodeSILK(floorproxy.Tone{500}.SynthesizeSamples(narrowbandRate), opus.BandwidthNarrowband,
		payload)
	require.NoError(t, err)
	uplink, log := newLoggedUplink()
	uplink.PushPacket(createPacket(96, 0, payload[:size]...), Opus.Name)
	require.Len(t, log.frames, 3)
}

func TestUplinkOrdersPacketsAcrossSequenceWrap(t *testing.T) {
	uplink, log := newLoggedUplink()
	for _, sequence := range []int{65534, 0, 65535, 0, 65533, 3} {
		uplink.PushPacket(createPacket(96, sequence, 0xf8, byte(sequence)), Opus.Name)
	}
	uplink.PushPacket(createPacket(101, 1, 0xf8, 1), "telephone-event/8000") // Packet 2 is lost.
	for range maxGapTicks + 1 {
		uplink.Tick()
	}
	require.Equal(t, [][]byte{{0xf8, 254}, {0xf8, 255}, {0xf8, 0}, {0xf8, 3}}, log.frames)
	uplink.PushPacket(createPacket(96, 2, 0xf8, 2), Opus.Name)
	uplink.Flush()
	require.Len(t, log.frames, 4)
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
	requireHeader(downlink.ConvertFrame(start.Add(time.Millisecond), 7, 0, floorproxy.SilenceFrame), 1, 1, true)
	require.Nil(t, downlink.GeneratePacket(start.Add(2*FrameDuration)))
	requireHeader(downlink.ConvertFrame(start.Add(2*FrameDuration), 7, 2, floorproxy.SilenceFrame), 3, 3, false)
	requireHeader(downlink.GeneratePacket(start.Add(7*FrameDuration)), 4, 8, false)
	requireHeader(downlink.ConvertFrame(start.Add(8*FrameDuration), 8, 50, floorproxy.SilenceFrame), 5, 9, true)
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
		keys = append(keys, detector.DetectKeys(packet)...)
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
	f.Add(floorproxy.SilenceFrame, []byte("Signal=10"))
	speech := newTranscoder(opus.BandwidthNarrowband).encodeFrame(Opus,
		floorproxy.Tone{500}.SynthesizeSamples(narrowbandRate)[:narrowbandFrameSamples])
	f.Add(speech, slices.Repeat(speech, 4))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, codec := range []*Codec{Opus, PCMU} {
			uplink, log := newLoggedUplink()
			downlink := NewDownlink(time.Time{})
			downlink.Session.Codec = codec
			for sequence, payload := range [][]byte{first, second} {
				ParseDTMFRelay(payload)
				new(KeyDetector).DetectKeys(createPacket(0, sequence, payload...))
				uplink.PushPacket(createPacket(0, sequence, payload...), codec.Name)
				downlink.ConvertFrame(time.Time{}, 1, uint32(sequence), payload)
			}
			for _, frame := range log.frames {
				require.True(t, audio.IsNativeFrame(frame))
			}
		}
	})
}

func TestRestartedStreamKeepsTheQueuedAudio(t *testing.T) {
	for _, restarted := range []rtp.Header{
		{SSRC: 2, SequenceNumber: 9000}, {SSRC: 1, SequenceNumber: 5}, {SSRC: 1, SequenceNumber: 990, Timestamp: 8000},
	} {
		uplink, log := newLoggedUplink()
		payload := slices.Repeat([]byte{0x10, 0x90}, 80)
		for _, sequence := range []uint16{1000, 1001, 1002, 1004, 1006} {
			uplink.PushPacket(&rtp.Packet{Header: rtp.Header{SSRC: 1, SequenceNumber: sequence}, Payload: payload},
				PCMU.Name)
		}
		uplink.PushPacket(&rtp.Packet{Header: restarted, Payload: payload}, PCMU.Name)
		require.Len(t, log.frames, 6)
	}
}

func TestUplinkFollowsEachChangeOfCodecAndKeepsPartialFrames(t *testing.T) {
	uplink, log := newLoggedUplink()
	uplink.PushPacket(createPacket(0, 1, make([]byte, 240)...), PCMU.Name)
	uplink.PushPacket(createPacket(96, 2, 0xf8, 1), Opus.Name)
	uplink.PushPacket(createPacket(13, 3, make([]byte, 11)...), "cn/8000")
	uplink.PushPacket(createPacket(20, 4), "")
	uplink.PushPacket(createPacket(8, 5, make([]byte, 1200)...), PCMA.Name)
	uplink.Flush()
	require.Len(t, log.frames, 2+1+8)
	require.Equal(t, []byte{0xf8, 1}, log.frames[2])
	require.Zero(t, log.invalidCount)
}
