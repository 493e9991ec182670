//go:build !portable

package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// Indexes into waiter.watched.
const (
	wakeIndex = iota
	timerIndex
	secondaryIndex
	firstQueueIndex
	watchedCount = firstQueueIndex + machine.QueueCount
)

// maxUnparkedTime is how long the loop may run without parking before it wakes the runtime's monitor.
const maxUnparkedTime = 10 * time.Millisecond

// reservedProcessors counts the loops of this process that wait without releasing their processor.
var reservedProcessors atomic.Int32

// waiter blocks the loop until a descriptor is readable. It makes no ordinary system call, because
// each one wakes the runtime's monitor thread, which then polls for up to a millisecond of CPU time
// (journal/wake-up-cost.md). It has two modes instead:
//
//   - A loaded loop with Config.IsDedicated reserves one of the GOMAXPROCS processors and blocks in a
//     raw system call, which the runtime can interrupt with a signal. One processor stays unreserved.
//   - Any other loop parks its goroutine in the runtime's network poller.
type waiter struct {
	// watched holds an eventfd, a timerfd, an epoll instance with all sockets but the primary one,
	// and each queue of that one or -1.
	watched       [watchedCount]unix.PollFd
	timerDeadline clock.Time
	isDedicated   bool
	hasProcessor  bool

	// parkingFile is an epoll instance in the runtime's network poller. It contains the watched
	// descriptors only if isParkingEnabled, so that otherwise datagrams wake no runtime thread.
	parkingFile       *os.File
	parkingDescriptor int
	parkingConnection syscall.RawConn
	isParkingEnabled  bool
	parkedAt          clock.Time
	// checkReadiness is the callback of parkingConnection.Read, and counts its calls in checkCount.
	checkReadiness func(uintptr) bool
	checkCount     int
}

func newWaiter(isDedicated bool) (*waiter, error) {
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	timerDescriptor, timerErr := unix.TimerfdCreate(suspendAwareClockID, unix.TFD_CLOEXEC)
	secondaryDescriptor, secondaryErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	parkingDescriptor, parkingErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(wakeErr, timerErr, secondaryErr, parkingErr)
	if err == nil {
		err = unix.SetNonblock(parkingDescriptor, true)
	}
	w := &waiter{
		isDedicated: isDedicated, parkingDescriptor: parkingDescriptor,
		parkingFile: os.NewFile(uintptr(parkingDescriptor), "epoll"),
	}
	for index := range w.watched {
		w.watched[index] = unix.PollFd{Fd: -1, Events: unix.POLLIN}
	}
	w.watched[wakeIndex].Fd, w.watched[timerIndex].Fd = int32(wakeDescriptor), int32(timerDescriptor)
	w.watched[secondaryIndex].Fd = int32(secondaryDescriptor)
	w.checkReadiness = func(uintptr) bool {
		w.checkCount++
		return w.pollParkingInstance()
	}
	if err == nil {
		w.parkingConnection, err = w.parkingFile.SyscallConn()
	}
	if err != nil {
		w.close()
		return nil, fmt.Errorf("create event loop descriptors: %w", err)
	}
	return w, nil
}

// pollDescriptors calls ppoll.
func pollDescriptors(descriptors []unix.PollFd, timeout *unix.Timespec) {
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL,
		uintptr(unsafe.Pointer(&descriptors[0])), uintptr(len(descriptors)), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
}

// pollParkingInstance reports whether a watched descriptor is readable. Unlike ppoll, it visits only those with an event.
func (w *waiter) pollParkingInstance() bool {
	var events [watchedCount]unix.EpollEvent
	readyCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.parkingDescriptor),
		uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
	for index := range w.watched {
		watched := &w.watched[index]
		watched.Revents = 0
		for _, event := range events[:max(int(readyCount), 0)] {
			if event.Fd == watched.Fd {
				watched.Revents = unix.POLLIN
			}
		}
	}
	return readyCount != 0
}

func (w *waiter) isReadable(index int) bool { return w.watched[index].Revents != 0 }

// setLoaded selects the mode of the following waits.
func (w *waiter) setLoaded(isLoaded bool) {
	hadProcessor := w.hasProcessor
	if hadProcessor {
		reservedProcessors.Add(-1)
	}
	w.hasProcessor = isLoaded && w.isDedicated && reserveProcessor()
	if !w.hasProcessor {
		return
	}
	if !hadProcessor {
		wakeRuntimeMonitor()
	}
	// Gosched wakes another thread, which then waits for the runtime's timers in place of this one.
	runtime.Gosched()
}

func reserveProcessor() bool {
	if int(reservedProcessors.Add(1)) < runtime.GOMAXPROCS(0) {
		return true
	}
	reservedProcessors.Add(-1)
	return false
}

// wakeRuntimeMonitor makes an ordinary system call. While the loop does not park, other goroutines
// depend on the monitor thread to poll the network for them.
func wakeRuntimeMonitor() { _, _ = unix.Poll(nil, 0) }

// wait returns when a watched descriptor is readable, at deadline, or after a signal.
func (w *waiter) wait(now, deadline clock.Time) error {
	if err := w.setTimer(now, deadline); err != nil {
		return err
	}
	if w.checkCount > 1 { // The previous wait has parked, at most one iteration ago.
		w.parkedAt = now
	}
	w.checkCount = 0
	switch {
	case deadline <= now && w.isParkingEnabled:
		w.pollParkingInstance()
	case deadline <= now:
		pollDescriptors(w.watched[:], &unix.Timespec{})
	case w.hasProcessor:
		pollDescriptors(w.watched[:], nil)
	default:
		if err := w.parkingConnection.Read(w.checkReadiness); err != nil {
			return fmt.Errorf("wait for events: %w", err)
		}
	}
	switch {
	case w.hasProcessor: // The runtime preempts the loop when other goroutines need its processor.
	case w.checkCount > 1:
	case now.Sub(w.parkedAt) > maxUnparkedTime:
		wakeRuntimeMonitor()
		runtime.Gosched()
		// Each yield can cost a time slice of the garbage collector, so short iterations share one.
		w.parkedAt = Now()
	}
	if w.isReadable(wakeIndex) {
		w.transferWakeCounter(unix.SYS_READ)
	}
	return nil
}

// setTimer programs the timerfd, which also clears its readiness. A runtime timer would wake the
// monitor thread too.
func (w *waiter) setTimer(now, deadline clock.Time) error {
	if deadline <= now || deadline == w.timerDeadline {
		return nil
	}
	w.timerDeadline = deadline
	var setting unix.ItimerSpec
	if deadline != clock.Never {
		setting.Value = unix.NsecToTimespec(int64(deadline))
	}
	return os.NewSyscallError("timerfd_settime",
		unix.TimerfdSettime(int(w.watched[timerIndex].Fd), unix.TFD_TIMER_ABSTIME, &setting, nil))
}

func (w *waiter) setParkingEnabled(isEnabled bool) (err error) {
	if isEnabled == w.isParkingEnabled {
		return nil
	}
	w.isParkingEnabled = isEnabled
	for index, watched := range w.watched {
		if w.watched[index].Events = unix.POLLIN; watched.Fd >= 0 {
			err = errors.Join(err, setEpollMembership(w.parkingDescriptor, int(watched.Fd), isEnabled))
		}
	}
	return err
}

// setMuted keeps the socket at index from ending a wait. Its membership in epoll stays, which is cheaper than to change it.
func (w *waiter) setMuted(index int, isMuted bool) error {
	watched := &w.watched[index]
	if watched.Fd < 0 || isMuted == (watched.Events == 0) {
		return nil
	}
	if watched.Events ^= unix.POLLIN; !w.isParkingEnabled {
		return nil
	}
	event := unix.EpollEvent{Events: uint32(watched.Events), Fd: watched.Fd} // EPOLLIN equals POLLIN.
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.parkingDescriptor, unix.EPOLL_CTL_MOD, int(watched.Fd), &event))
}

func setEpollMembership(epollDescriptor, descriptor int, isMember bool) error {
	operation := unix.EPOLL_CTL_DEL
	if isMember {
		operation = unix.EPOLL_CTL_ADD
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epollDescriptor, operation, descriptor, &event))
}

// setWatched replaces the socket at index; nil means none.
func (w *waiter) setWatched(index int, s *socket) (err error) {
	previous, descriptor := int(w.watched[index].Fd), -1
	if s != nil {
		descriptor = s.descriptor
	}
	if descriptor == previous {
		return nil
	}
	if w.watched[index] = (unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}); !w.isParkingEnabled {
		return nil
	}
	if previous >= 0 {
		err = setEpollMembership(w.parkingDescriptor, previous, false)
	}
	if descriptor >= 0 {
		err = errors.Join(err, setEpollMembership(w.parkingDescriptor, descriptor, true))
	}
	return err
}

// sleep ignores sockets and timers for duration, which must be a few milliseconds at most. A
// dedicated loop keeps its processor meanwhile, and wake ends its sleep. If it released the only
// processor, an idle garbage collection worker would take that and ignore the runtime's timers.
func (w *waiter) sleep(duration time.Duration) {
	if !w.isDedicated {
		time.Sleep(duration)
		return
	}
	if !w.hasProcessor {
		end := Now().Add(duration)
		runtime.Gosched() // There may be no other processor for the goroutines that the loop has woken.
		duration = max(end.Sub(Now()), 0)
	}
	timeout := unix.NsecToTimespec(int64(duration))
	pollDescriptors(w.watched[:wakeIndex+1], &timeout)
}

// wake interrupts the current or the next wait. It is safe for concurrent use.
func (w *waiter) wake() { w.transferWakeCounter(unix.SYS_WRITE) }

// transferWakeCounter increments or resets the eventfd, which cannot block.
func (w *waiter) transferWakeCounter(systemCall uintptr) {
	counter := uint64(1)
	_, _, _ = unix.RawSyscall(systemCall, uintptr(w.watched[wakeIndex].Fd),
		uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
}

func (w *waiter) close() {
	w.setLoaded(false)
	w.parkingFile.Close()
	for _, watched := range w.watched {
		if watched.Fd >= 0 {
			unix.Close(int(watched.Fd))
		}
	}
}
