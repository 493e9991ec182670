package audio

import (
	"fmt"
	"math"
	"time"

	"ringtalk/client"
)

const (
	// attackFrameCount consecutive frames above the threshold start speech, so that a click does not.
	attackFrameCount = 3
	// VoiceHangTime below the threshold ends speech. It outlasts the pause between two sentences.
	VoiceHangTime = 800 * time.Millisecond
	// PreRollTime of audio precedes each burst, because a squelch or a voice detector reacts after the first syllable.
	PreRollTime = 300 * time.Millisecond
)

// ValidateThreshold checks the setting voice_threshold_dbfs, whose zero disables the detector.
func ValidateThreshold(thresholdDBFS float64) error {
	if thresholdDBFS <= 0 && thresholdDBFS >= -90 {
		return nil
	}
	return fmt.Errorf("voice_threshold_dbfs is %g, expected -90 to 0", thresholdDBFS)
}

// VoiceDetector finds speech by its level, at any sample rate. It reports speech only after its start, so its user
// must keep the preceding frames.
type VoiceDetector struct {
	// ThresholdDBFS is the lowest level of speech.
	ThresholdDBFS float64

	loudFrameCount int
	remainingHang  time.Duration
}

// DetectVoice takes the next frame, and reports whether speech is in progress. A nil frame is silence.
func (d *VoiceDetector) DetectVoice(frame []int16) bool {
	if d.loudFrameCount++; MeasureLevel(frame) < d.ThresholdDBFS {
		d.loudFrameCount = 0
	}
	if d.loudFrameCount >= attackFrameCount {
		d.remainingHang = VoiceHangTime
	} else {
		d.remainingHang = max(d.remainingHang-client.FrameDuration, 0)
	}
	return d.remainingHang > 0
}

// MeasureLevel returns the RMS level of samples in dBFS, without the DC offset that sound cards add.
func MeasureLevel(samples []int16) float64 {
	var sum, squareSum float64
	for _, sample := range samples {
		sum += float64(sample)
		squareSum += float64(sample) * float64(sample)
	}
	count := float64(max(len(samples), 1))
	variance := max(squareSum/count-sum*sum/count/count, 0)
	return 20 * math.Log10(math.Sqrt(variance)/math.MaxInt16)
}
