package eventloop

import (
	"cmp"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/affinity"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// maxBusyStep is more than any uninterrupted step of a saturated loop takes. The excess of a
	// longer one is a stall of the host, which is not load.
	maxBusyStep = 100 * time.Millisecond

	// Waking a worker costs CPU time, so a loop has none until it and its workers together are busy
	// for startWorkersUtilization of one core, and none again below stopWorkersUtilization.
	startWorkersUtilization = 0.4
	stopWorkersUtilization  = 0.25
	// Each flush wakes every worker, so a loop has only as many as it needs to keep each below targetWorkerUtilization.
	targetWorkerUtilization = 0.3
	// maxWorkerCount is as many as one loop can keep busy with large groups.
	maxWorkerCount = 7

	// nominalDatagramRate is machine.Load.NominalDatagramRate for one core. Workers at least double it.
	nominalDatagramRate = 50_000
)

// Stats describes a loop's first socket and its output.
type Stats struct {
	// Queues is indexed by machine.Queue. Without PortConfig.SplitsQueues only the ordinary one is
	// set, and outside Linux none.
	Queues [machine.QueueCount]QueueStats
	// FailedSendCount is the number of datagrams that the kernel refused to send.
	FailedSendCount uint64
	// WorkerCount is the current number of goroutines that encrypt and send.
	WorkerCount int
}

// QueueStats describes one receive buffer in the kernel.
type QueueStats struct {
	// DropCount is the number of datagrams that the kernel discarded, usually because the buffer was full.
	DropCount     uint64
	CapacityBytes int
}

// Stats returns the current counters.
func (l *Loop) Stats() Stats {
	stats := l.poller.readStats()
	stats.WorkerCount = l.meter.workerCount
	return stats
}

// BusyTime returns for how long the loop has been busy since its start.
func (l *Loop) BusyTime() time.Duration { return l.measureUsage().loopTime }

// usage holds the busy times from the start of a loop to measuredAt.
type usage struct {
	measuredAt           clock.Time
	loopTime, workerTime time.Duration
}

// computeUtilization returns the cores that the loop and all workers have used since earlier.
func (u usage) computeUtilization(earlier usage) (loop, workers float64) {
	elapsed := float64(max(u.measuredAt.Sub(earlier.measuredAt), 1))
	return float64(u.loopTime-earlier.loopTime) / elapsed, float64(u.workerTime-earlier.workerTime) / elapsed
}

// meter measures how busy a loop is.
type meter struct {
	loopTime time.Duration
	// busySince is the end of the latest wait, or the time up to which loopTime is complete.
	busySince   clock.Time
	workerCount int
	// processorCount is GOMAXPROCS before any loop has raised it.
	processorCount int
	// restorePriority is the result of prioritizeThread while that is in effect.
	restorePriority func()
	// scaled and sampled are the readings of the latest scaleWorkers and sampleLoad.
	scaled, sampled    usage
	sampledProcessTime time.Duration
	quota              quotaMeter
	neighbors          neighborMeter
}

func limitBusyTime(step time.Duration) time.Duration { return min(step, maxBusyStep) }

func (m *meter) recordBusyUntil(now clock.Time) {
	m.loopTime, m.busySince = m.loopTime+limitBusyTime(now.Sub(m.busySince)), now
}

func (l *Loop) measureUsage() usage {
	l.meter.recordBusyUntil(Now())
	return usage{l.meter.busySince, l.meter.loopTime, l.poller.getWorkerTime()}
}

// countCores returns how many threads of this process can run at once.
func (m *meter) countCores() int { return min(countAllowedCores(), m.processorCount) }

func countAllowedCores() int {
	cores, _ := affinity.ListCores()
	return cmp.Or(len(cores), runtime.NumCPU())
}

func (l *Loop) getMaxWorkerCount() int {
	if !l.config.UsesWorkers || !supportsWorkers {
		return 0
	}
	return min(l.meter.countCores()-1, maxWorkerCount)
}

// scaleWorkers starts or stops the workers according to the load since its previous call.
func (l *Loop) scaleWorkers() {
	m, current := &l.meter, l.measureUsage()
	loop, workers := current.computeUtilization(m.scaled)
	m.scaled = current
	m.workerCount = min(selectWorkerCount(m.workerCount, loop, workers), l.getMaxWorkerCount())
	l.poller.setWorkerCount(m.workerCount)
	m.updatePriority(l.config.UsesWorkers && loop+workers >= startWorkersUtilization)
}

// selectWorkerCount takes the cores that the loop and its current workers have used.
func selectWorkerCount(current int, loop, workers float64) int {
	required := max(int(math.Ceil(workers/targetWorkerUtilization)), 1)
	switch total := loop + workers; {
	case total < stopWorkersUtilization, current == 0 && total < startWorkersUtilization:
		return 0
	case current == 0: // Any part of the loop's time may be output.
		return int(math.Ceil(loop / targetWorkerUtilization))
	default: // One spare worker makes changes rare, each of which waits for the pending output.
		return min(max(current, required), required+1)
	}
}

// updatePriority lets a busy loop outrank the process's other threads only while the process has a single core to
// itself. A neighbor would take the time that the loop leaves to them, and the loop waits for their disk writes and
// for each stop of the garbage collector.
func (m *meter) updatePriority(isBusy bool) {
	hasExclusiveCore := m.neighbors.hasExclusiveCore()
	switch {
	case m.restorePriority == nil && hasExclusiveCore && isBusy:
		m.restorePriority = prioritizeThread()
	case m.restorePriority != nil && !hasExclusiveCore:
		m.restorePriority()
		m.restorePriority = nil
	}
}

// sampleLoad implements machine.Environment.SampleLoad. The process's CPU time counts too, because
// on few cores the garbage collector and the store use up the time for which the loop waits.
func (l *Loop) sampleLoad() machine.Load {
	m, current, processTime := &l.meter, l.measureUsage(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	loop, workers := current.computeUtilization(m.sampled)
	elapsed, usedTime := max(current.measuredAt.Sub(m.sampled.measuredAt), 1), processTime-m.sampledProcessTime
	m.sampled, m.sampledProcessTime = current, processTime
	process := usedTime.Seconds() / elapsed.Seconds() / float64(m.countCores())
	quota := m.quota.sampleUtilization(current.measuredAt, elapsed, usedTime)
	cores, _ := affinity.ListCores()
	shared := m.neighbors.sampleUtilization(cores, elapsed, usedTime)
	usableCores := min(float64(1+l.getMaxWorkerCount()), 2, cmp.Or(m.quota.quota.coreCount, 2))
	load := machine.Load{NominalDatagramRate: nominalDatagramRate * usableCores, SharesOnlyCore: m.neighbors.sharesOnlyCore}
	load.RaiseUtilization("event_loop", loop)
	load.RaiseUtilization("send_workers", workers/float64(max(l.getMaxWorkerCount(), 1)))
	load.RaiseUtilization("process", process)
	load.RaiseUtilization("cpu_quota", quota)
	load.RaiseUtilization("neighbors", shared)
	return load
}
