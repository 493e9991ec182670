package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysWithEqualTimestampsAreDetected(t *testing.T) {
	var detector KeyDetector
	var keys []byte
	sequence := 0
	for _, code := range []byte{10, 11, 10, 10, 9} {
		for _, flags := range []byte{0, 0, 0x80, 0x80, 0x80} {
			sequence++
			for _, delivered := range []int{sequence, sequence - 1} { // The second is a reordered packet.
				keys = append(keys, detector.DetectKeys(createPacket(101, delivered, code, flags, 0, 160))...)
			}
		}
	}
	require.Equal(t, "*#**9", string(keys))
}

func TestEventsOfRFC4733(t *testing.T) {
	type event struct {
		sequence  int
		timestamp uint32
		hasMarker bool
		payload   []byte
	}
	for name, test := range map[string]struct {
		events   []event
		expected string
	}{
		"long": {[]event{
			{1, 100, true, []byte{9, 0, 3, 0}}, {2, 100, false, []byte{9, 0, 255, 255}},
			{3, 100 + 65535, false, []byte{9, 0, 3, 0}}, {80, 100 + 2*65535, false, []byte{9, 0x80, 3, 0}},
		}, "9"},
		"timestamp in each packet": {[]event{
			{1, 0, true, []byte{9, 0, 0, 160}}, {2, 160, false, []byte{9, 0, 1, 64}},
			{3, 320, false, []byte{9, 0x80, 1, 224}},
		}, "9"},
		"repeated without its end": {[]event{{1, 0, true, []byte{9, 0, 0, 160}},
			{9, 1600, true, []byte{9, 0, 0, 160}}}, "99"},
		"repeated without its marker": {[]event{{1, 0, true, []byte{9, 0x80, 3, 0}},
			{9, 1600, false, []byte{9, 0, 1, 0}}}, "99"},
		"packed": {[]event{
			{1, 0, true, []byte{10, 0x80, 3, 0, 9, 0x80, 3, 0}}, {2, 0, false, []byte{10, 0x80, 3, 0, 9, 0x80, 3, 0}},
		}, "*9"},
		"padded": {[]event{{1, 0, true, []byte{10, 0, 3, 0, 0, 0, 0, 0}}}, "*"},
		"equal after 15 minutes": {[]event{{1, 0, true, []byte{9, 0x80, 3, 0}}, {45000, 0, true, []byte{9, 0, 0, 160}}},
			"99"},
	} {
		var detector KeyDetector
		var keys []byte
		for _, sent := range test.events {
			packet := createPacket(101, sent.sequence, sent.payload...)
			packet.Timestamp, packet.Marker = sent.timestamp, sent.hasMarker
			keys = append(keys, detector.DetectKeys(packet)...)
		}
		require.Equal(t, test.expected, string(keys), name)
	}
}
