package audio

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestVoiceDetector(t *testing.T) {
	frames := map[rune][]int16{
		'.': nil, 'L': slices.Repeat([]int16{400, -400}, 80), 'q': slices.Repeat([]int16{250, -250}, 80),
		'=': slices.Repeat([]int16{9000}, 160),
	}
	pause := strings.Repeat(".", 30)
	for name, test := range map[string]struct {
		input              string
		expectedFrameCount int
	}{
		"clicks": {"LL.LL.L", 0}, "below the threshold": {"qqqqqq", 0}, "DC offset": {"======", 0},
		"one word": {"LLL" + pause + pause, 40}, "pause between words": {"LLL" + pause + "LLL", 34},
	} {
		detector, frameCount := VoiceDetector{ThresholdDBFS: -40}, 0
		for _, symbol := range test.input {
			if detector.DetectVoice(frames[symbol]) {
				frameCount++
			}
		}
		assert.Equal(t, test.expectedFrameCount, frameCount, name)
	}
}
