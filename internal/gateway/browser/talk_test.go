package browser

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLongLinkDelayCountsOnlyIfTheWallClocksConfirmIt(t *testing.T) {
	const wallClockOffset = -1.8e12
	for name, link := range map[string]struct {
		ping           pingFields
		expectedMillis int64
	}{
		"fast, with a wrong wall clock": {pingFields{LinkDelay: 30, WallClockOffset: wallClockOffset + 5000}, 30},
		"symmetric":                     {pingFields{LinkDelay: 70, WallClockOffset: wallClockOffset}, 70},
		"60 ms up and 80 ms down":       {pingFields{LinkDelay: 70, WallClockOffset: wallClockOffset - 10}, 60},
		"140 ms up and none down":       {pingFields{LinkDelay: 70, WallClockOffset: wallClockOffset + 70}, 50},
		"a page of an earlier release":  {pingFields{LinkDelay: 70}, 50},
		"very slow":                     {pingFields{LinkDelay: 1e300, WallClockOffset: wallClockOffset}, 100},
		"negative":                      {pingFields{LinkDelay: -1e300}, 0},
	} {
		assert.Equal(t, link.expectedMillis, link.ping.estimateLinkDelay(wallClockOffset).Milliseconds(), name)
	}
}
