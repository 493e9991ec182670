package eventloop

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/machine"
)

const (
	// minFairShare is the part of a core that a process can expect beside neighbors that leave no idle time.
	minFairShare = 0.3
	// A core is exclusive once other processes have used at most maxNeighborShare of it in minExclusiveSampleCount
	// consecutive samples. That share exceeds the rounding of statTick, and the kernel's own work.
	maxNeighborShare        = 0.2
	minExclusiveSampleCount = 8
	// statTick is the unit of /proc/stat.
	statTick = 10 * time.Millisecond
)

// neighborMeter measures what other processes leave of this process's cores. A loop's busy time
// hardly grows until the cores have no idle time left.
type neighborMeter struct {
	root fs.FS
	// idleTime and stealTime are the previous results of readCoreTimes, or zero.
	idleTime, stealTime  time.Duration
	exclusiveSampleCount int
	// sharesOnlyCore is machine.Load.SharesOnlyCore at the latest sample.
	sharesOnlyCore bool
}

// hasExclusiveCore reports whether the process runs on a single core, and is known to have no busy neighbor there.
func (m *neighborMeter) hasExclusiveCore() bool {
	return m.exclusiveSampleCount >= minExclusiveSampleCount
}

// readIdleTime returns the total time for which cores were idle, or ran threads of low priority.
func (m *neighborMeter) readIdleTime(cores []int) time.Duration {
	idleTime, _ := m.readCoreTimes(cores)
	return idleTime
}

func (m *neighborMeter) readCoreTimes(cores []int) (idleTime, stealTime time.Duration) {
	content, _ := fs.ReadFile(m.root, "proc/stat")
	for line := range strings.Lines(string(content)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		var core, user, nice, system, idle, waiting, interrupts, softInterrupts, steal int
		const minFieldCount = 6
		fieldCount, _ := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&core, &user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts, &steal)
		if fieldCount >= minFieldCount && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			idleTime += time.Duration(nice+idle+waiting) * statTick
			stealTime += time.Duration(steal) * statTick
		}
	}
	return idleTime, stealTime
}

// sampleUtilization returns processTime over the time that the process could have had on cores during
// elapsed. It is zero unless the neighbors are busier than the process.
func (m *neighborMeter) sampleUtilization(cores []int, elapsed, processTime time.Duration) float64 {
	own, previous, previousSteal := processTime.Seconds()/elapsed.Seconds(), m.idleTime, m.stealTime
	if m.idleTime = 0; own >= minFairShare/3 { // An idle process saves the reading.
		m.idleTime, m.stealTime = m.readCoreTimes(cores)
	}
	idle, steal := (m.idleTime-previous).Seconds()/elapsed.Seconds(), (m.stealTime-previousSteal).Seconds()/elapsed.Seconds()
	isMeasured, neighborShare := previous != 0 && idle >= 0, float64(len(cores))-idle-steal-own
	m.sharesOnlyCore = isMeasured && len(cores) == 1 && neighborShare > maxNeighborShare
	if m.exclusiveSampleCount++; !isMeasured || len(cores) != 1 || m.sharesOnlyCore {
		m.exclusiveSampleCount = 0
	}
	if !isMeasured || neighborShare < own {
		return 0
	}
	idle += machine.RecoverableStealShare * steal
	return own / max(own+idle/2, minFairShare) // The neighbors may be servers that want the idle time too.
}
