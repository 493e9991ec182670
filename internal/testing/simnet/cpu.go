package simnet

import (
	"slices"
	"time"

	"ringtalk/internal/base/machine"
)

const (
	// timeSlice is how long a task keeps a core while others wait, as on Linux.
	timeSlice = 3 * time.Millisecond
	// The costs of a wake-up and of a handshake on a shared CPU, in datagrams.
	wakeUpCost    = 2
	handshakeCost = 10
	// The type and the random index of the dialer identify the copies of a handshake's packet.
	handshakeIDSize = 5
)

// CPU is a set of cores that several hosts of one site share in round-robin order. A host waits for a core before each
// iteration of its loop, so the load of one delays the datagrams, timers and calls of all.
type CPU struct {
	shard                    *shard
	coreCount, idleCoreCount int
	runQueue                 []*task
	// busyTime is the total of the slices that hosts have started. latestWait is that of the latest task in runQueue.
	busyTime, latestWait time.Duration
	// occupiedTime also has the slices of busy loops.
	occupiedTime time.Duration
}

// task is the event loop of a host, or else a busy loop.
type task struct {
	host *Host
	// remainingTime is the part of the latest iteration's cost that has had no core yet.
	remainingTime time.Duration
	// isRunnable is set while the task is in the run queue or on a core.
	isRunnable bool
	queuedAt   time.Duration
	// handshakes has those whose cost has been charged.
	handshakes map[[handshakeIDSize]byte]bool
}

// AddCPU returns coreCount cores for the hosts of site.
func (n *Network) AddCPU(site string, coreCount int) *CPU {
	return &CPU{shard: n.selectShard(site), coreCount: coreCount, idleCoreCount: coreCount}
}

// ShareCPU makes the host run on cpu. SetCapacity then gives the rate of one core.
func (h *Host) ShareCPU(cpu *CPU) {
	h.Stall(0)
	h.processor.cpu, h.processor.task = cpu, &task{host: h, handshakes: map[[handshakeIDSize]byte]bool{}}
}

// GetRunQueueDelay returns how long another thread of the host would now wait for a core.
func (h *Host) GetRunQueueDelay() time.Duration {
	if h.processor == nil || h.processor.cpu == nil {
		return 0
	}
	return h.processor.cpu.latestWait
}

// GetBusyTime returns the time of all cores that the hosts have used.
func (c *CPU) GetBusyTime() time.Duration { return c.busyTime }

// StartBusyLoops adds countPerCore tasks per core that never wait, until stop is called.
func (c *CPU) StartBusyLoops(countPerCore int) (stop func()) {
	loops := make([]task, countPerCore*c.coreCount)
	for index := range loops {
		loops[index].remainingTime = noWakeup
		c.enqueueTask(&loops[index])
	}
	return func() {
		for index := range loops {
			loops[index].remainingTime = 0
		}
	}
}

func (c *CPU) enqueueTask(t *task) {
	t.isRunnable, t.queuedAt = true, c.shard.now
	c.runQueue = append(c.runQueue, t)
	c.dispatchTasks()
}

func (c *CPU) dispatchTasks() {
	for c.idleCoreCount > 0 && len(c.runQueue) > 0 {
		t := c.runQueue[0]
		c.runQueue, c.idleCoreCount, c.latestWait = c.runQueue[1:], c.idleCoreCount-1, c.shard.now-t.queuedAt
		if t.host != nil && t.remainingTime == 0 && t.host.IsRunning() {
			t.host.runSharedIteration()
		}
		slice := min(t.remainingTime, timeSlice)
		t.remainingTime, c.occupiedTime = t.remainingTime-slice, c.occupiedTime+slice
		if t.host != nil {
			c.busyTime += slice
			t.host.processor.waitTime += c.latestWait
		}
		c.shard.scheduleCallback(slice, func() { c.endSlice(t) })
	}
}

func (c *CPU) endSlice(t *task) {
	c.idleCoreCount, t.isRunnable = c.idleCoreCount+1, false
	if t.remainingTime > 0 {
		c.enqueueTask(t)
	} else if t.host != nil {
		t.host.advanceMachine()
	}
	c.dispatchTasks()
}

// estimateDuration returns how long a task that has just got a core needs for cost.
func (c *CPU) estimateDuration(cost time.Duration) time.Duration {
	return cost + cost/timeSlice*c.latestWait
}

// requestCore queues the host for an iteration if it has work, and otherwise only updates its machine's time.
func (h *Host) requestCore() {
	p := h.processor
	if p.task.isRunnable {
		return
	}
	hasWork := len(p.calls) > 0 || h.machine.NextDeadline() <= h.Now() ||
		slices.ContainsFunc(p.queues[:], receiveQueue.hasDatagrams)
	if !hasWork {
		h.runTimers()
	}
	if hasWork || p.task.remainingTime > 0 {
		p.cpu.enqueueTask(p.task)
	}
}

func (h *Host) runSharedIteration() {
	h.chargeCost(wakeUpCost)
	h.runIteration()
}

// chargeHandshake adds the cost of a handshake's public-key operations if the host shares a CPU, and sends datagram
// as its first packet of one. The peer may never complete that handshake.
func (h *Host) chargeHandshake(datagram []byte) {
	if h.processor == nil || h.processor.cpu == nil || len(datagram) < handshakeIDSize ||
		datagram[0] != machine.InitiationType && datagram[0] != machine.ResponseType {
		return
	}
	if id := [handshakeIDSize]byte(datagram); !h.processor.task.handshakes[id] {
		h.processor.task.handshakes[id] = true
		h.chargeCost(handshakeCost)
	}
}
