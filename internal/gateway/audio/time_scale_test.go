package audio

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const scaledSampleRate = 16000

// synthesizeVowel returns a periodic signal with three harmonics.
func synthesizeVowel(period, sampleCount int) []int16 {
	samples := make([]int16, sampleCount)
	for index := range samples {
		phase := 2 * math.Pi * float64(index%period) / float64(period)
		samples[index] = int16(6000*math.Sin(phase) + 4000*math.Sin(2*phase+1) + 2000*math.Sin(5*phase))
	}
	return samples
}

func TestScalingKeepsThePitchAndThePhase(t *testing.T) {
	for period := 40; period <= 240; period += 7 {
		compressed := CompressEnd(synthesizeVowel(period, 640), scaledSampleRate)
		require.Less(t, len(compressed), 640)
		require.Equal(t, synthesizeVowel(period, len(compressed)), compressed, "period %d", period)
		stretched := StretchEnd(synthesizeVowel(period, 640), scaledSampleRate)
		require.Greater(t, len(stretched), 640)
		require.Equal(t, synthesizeVowel(period, len(stretched)), stretched, "period %d", period)
	}
}

func TestAperiodicSoundIsNotCompressed(t *testing.T) {
	random, noise := rand.New(rand.NewPCG(1, 1)), make([]int16, 640)
	for index := range noise {
		noise[index] = int16(random.IntN(8000) - 4000)
	}
	require.Equal(t, noise, CompressEnd(slices.Clone(noise), scaledSampleRate))
}

func TestSilenceIsCompressedByTheLongestPeriod(t *testing.T) {
	require.Len(t, CompressEnd(make([]int16, 640), scaledSampleRate), 400)
}

func TestFewSamplesAreNotScaled(t *testing.T) {
	require.Equal(t, []int16{1, 2}, StretchEnd([]int16{1, 2}, scaledSampleRate))
	require.Empty(t, CompressEnd(nil, scaledSampleRate))
}
