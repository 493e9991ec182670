package demo

import (
	"math"

	"github.com/pion/opus"
)

const (
	sampleRate      = 16000
	samplesPerFrame = sampleRate / 50
	framesPerNote   = 15
	noteCount       = 8
	amplitude       = 5000
	maxPacketSize   = 400
)

// noteFrequencies is a pentatonic scale, in hertz.
var noteFrequencies = []float64{262, 294, 330, 392, 440, 523, 587}

// encodeMelody returns 2.4 s of audio as 20 ms Opus packets. Each variant has other notes.
func encodeMelody(variant int) ([][]byte, error) {
	encoder, err := opus.NewEncoder()
	if err != nil {
		return nil, err
	}
	packets := make([][]byte, noteCount*framesPerNote)
	samples := make([]int16, samplesPerFrame)
	for frameIndex := range packets {
		frequency := noteFrequencies[(frameIndex/framesPerNote*(variant+1))%len(noteFrequencies)]
		for index := range samples {
			offset := float64(frameIndex%framesPerNote*samplesPerFrame + index)
			envelope := math.Sin(math.Pi * offset / (framesPerNote * samplesPerFrame))
			samples[index] = int16(amplitude * envelope * math.Sin(2*math.Pi*frequency*offset/sampleRate))
		}
		packet := make([]byte, maxPacketSize)
		size, err := encoder.EncodeSILK(samples, opus.BandwidthWideband, packet)
		if err != nil {
			return nil, err
		}
		packets[frameIndex] = packet[:size]
	}
	return packets, nil
}
