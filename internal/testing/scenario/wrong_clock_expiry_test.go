package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// Neither of the two running servers can tell whose clock is wrong.
func TestBurstKeepsItsRetentionIfOneOfTwoClocksIsWrong(t *testing.T) {
	for _, clockError := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		for wrongIndex := range 2 {
			t.Run(clockError.String(), func(t *testing.T) {
				f := startRecordedGroup(t, sim.Config{ServerCount: 3, RangeCount: 1})
				outage := f.InjectServerFault(workload.ActionKill, f.Servers[2])
				f.RunFor(15 * time.Second)
				wrong := f.Servers[wrongIndex]
				wrong.StepWallClock(clockError)
				for _, server := range f.Servers[:2] { // They forget the third clock.
					f.InjectServerFault(workload.ActionKill, server).End()
					f.RunFor(10 * time.Second)
				}
				burst := f.storeBurst(f.members[0])
				f.RunFor(2 * time.Minute)
				wrong.StepWallClock(-clockError)
				outage.End()
				f.RunFor(3 * time.Minute)
				require.True(t, f.isInTwoSites(burst))
				f.requireDownload(f.members[1], burst)
			})
		}
	}
}
