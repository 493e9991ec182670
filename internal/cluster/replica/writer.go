package replica

import (
	"cmp"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/cluster/storage"
)

const (
	// diskStallTimeout is the duration of one write at which the server hands over its leadership.
	diskStallTimeout = 500 * time.Millisecond
	// It passes in that many runs of a timer. A write waits for a processor several times, and on an overloaded host
	// so does each of those runs. A pause of the process uses up only one.
	diskStallStepCount = 10
	diskStallStep      = diskStallTimeout / diskStallStepCount
	writeRetryInterval = 200 * time.Millisecond
	// busyWriteInterval separates the writes of a busy server. An fsync costs as much CPU time as 50 datagrams.
	busyWriteInterval = 10 * time.Millisecond
	// After a write of minSlowWrite, the next one waits a slowWriteDivisor-th of that time for the entries that the peers
	// send in reply. They would otherwise wait for two writes, as would each step of an election.
	minSlowWrite     = 200 * time.Millisecond
	slowWriteDivisor = 8
	// Beyond either limit on waiting writes, the server drops replication messages and proposals.
	maxWaitingBytes     = 32 << 20
	maxWaitingCallbacks = 32768
)

// writeGroup is the writes of all ranges that share one fsync.
type writeGroup struct {
	batch     storage.Batch
	callbacks []func()
	isDone    bool
	openedAt  clock.Time
}

// diskWriter keeps one writeGroup in progress and collects the next.
type diskWriter struct {
	env           machine.Environment
	disk          storage.Disk
	onStallChange func(isStalled bool)
	isBusy        func() bool
	startedAt     clock.Time
	// nextStartAt is the end of the wait after a slow write.
	nextStartAt clock.Time
	// waiting and active are nil if there is no such group.
	waiting, active *writeGroup
	// spareBatch has the memory of the latest completed group.
	spareBatch             storage.Batch
	startTimer, stallTimer *clock.Timer
	stallStepCount         int
	isStalled              bool
	syncCount, errorCount  uint64
	// slowSince is the first timeout since the latest synchronous write without one, or zero.
	slowSince clock.Time
}

func newDiskWriter(env machine.Environment, disk storage.Disk, onStallChange func(bool)) *diskWriter {
	w := &diskWriter{env: env, disk: disk, onStallChange: onStallChange, isBusy: func() bool { return false }}
	w.startTimer = env.Scheduler.NewTimer(w.startWrite)
	w.stallTimer = env.Scheduler.NewTimer(w.checkStall)
	return w
}

func (w *diskWriter) checkStall() {
	if w.stallStepCount++; w.stallStepCount < diskStallStepCount {
		w.stallTimer.ResetAfter(diskStallStep)
		return
	}
	w.slowSince = cmp.Or(w.slowSince, w.env.Scheduler.Now())
	w.reportStall("timeout", diskStallTimeout)
}

// openGroup returns the group to which the caller adds changes before it returns to the event loop.
func (w *diskWriter) openGroup() *writeGroup {
	if w.waiting == nil {
		w.waiting, w.spareBatch = &writeGroup{batch: w.spareBatch, openedAt: w.env.Scheduler.Now()}, storage.Batch{}
		if w.active == nil {
			w.scheduleWrite()
		}
	}
	return w.waiting
}

func (w *diskWriter) scheduleWrite() {
	startAt := max(w.env.Scheduler.Now(), w.nextStartAt)
	if w.isBusy() {
		startAt = max(startAt, w.startedAt.Add(busyWriteInterval))
	}
	w.startTimer.ResetAt(startAt)
}

func (w *diskWriter) isBacklogged() bool {
	if w.active == nil {
		return false
	}
	callbackCount, byteCount := len(w.active.callbacks), 0
	if w.waiting != nil {
		callbackCount, byteCount = callbackCount+len(w.waiting.callbacks), w.waiting.batch.ByteCount()
	}
	return callbackCount > maxWaitingCallbacks || byteCount > maxWaitingBytes
}

// startWrite repeats the active group after an error, or else starts the waiting one.
func (w *diskWriter) startWrite() {
	if w.active == nil {
		w.active, w.waiting, w.startedAt = w.waiting, nil, w.env.Scheduler.Now()
		w.stallStepCount = 0
		w.stallTimer.ResetAfter(diskStallStep)
	}
	if mutation.IsRemoved(mutation.Fsync) {
		w.active.batch.Sync = false
	}
	w.disk.Write(&w.active.batch, w.finishWrite)
}

func (w *diskWriter) finishWrite(err error) {
	if err != nil {
		w.errorCount++
		w.reportStall("error", err)
		w.startTimer.ResetAfter(writeRetryInterval)
		return
	}
	w.stallTimer.Stop()
	// The steps of stallTimer count no pause of the process, after which the disk is as fast as before.
	if duration := time.Duration(w.stallStepCount) * diskStallStep; duration >= minSlowWrite {
		w.nextStartAt = w.env.Scheduler.Now().Add(duration / slowWriteDivisor)
	}
	if w.isStalled {
		w.isStalled = false
		w.env.Logger.Info("disk writes have resumed")
		w.onStallChange(false)
	} else if w.active.batch.Sync {
		w.slowSince = 0
	}
	group := w.active
	if group.batch.Sync {
		w.syncCount++
	}
	// A callback may append to group.callbacks.
	for index := 0; index < len(group.callbacks); index++ {
		group.callbacks[index]()
	}
	w.spareBatch = group.batch.Recycle()
	*group, w.active = writeGroup{isDone: true}, nil
	if w.waiting != nil {
		w.scheduleWrite()
	}
}

func (w *diskWriter) reportStall(logAttributes ...any) {
	if !w.isStalled {
		w.isStalled = true
		w.env.Logger.Warn("a disk write does not complete; handing over leadership", logAttributes...)
		w.onStallChange(true)
	}
}
