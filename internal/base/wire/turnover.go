package wire

import (
	"math"
	"time"
)

// RoundUpToMillis converts duration for EndReport.RemainingMs. It returns zero for a negative one.
func RoundUpToMillis(duration time.Duration) uint32 {
	return uint32(min(math.Ceil(float64(max(duration, 0))/float64(time.Millisecond)), math.MaxUint32))
}
