//go:build !portable

package eventloop

import (
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/machine"
)

// steeringProgram is machine.SelectQueue in classic BPF, which needs no privileges. Its result is
// the index of a socket in its SO_REUSEPORT group.
var steeringProgram = [...]unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: machine.AudioFlag, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: uint32(machine.QueueAudio)},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: machine.ResponseType, Jt: 7},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: machine.ConfirmationType, Jt: 6},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: machine.InitiationType, Jf: 7},
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: machine.UrgencyOffset}, // A shorter datagram has the result 0.
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: machine.UrgencyNone, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: uint32(machine.QueueHandshake)},
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: machine.SenderOffset},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: machine.SenderServer, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: uint32(machine.QueueProtected)},
	{Code: unix.BPF_RET | unix.BPF_K, K: uint32(machine.QueueOrdinary)},
	{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: machine.QueueShift},
	{Code: unix.BPF_RET | unix.BPF_A},
}

// queueSockets has the socket of each receive queue of one address. Either all of them are set,
// or at most that of machine.QueueOrdinary.
type queueSockets [machine.QueueCount]*socket

// split opens the other queues beside the ordinary one. That socket gets SO_REUSEPORT only after
// its bind, so a second server on the same address still fails to start.
func (q *queueSockets) split() error {
	ordinary := q[machine.QueueOrdinary]
	err := enablePortReuse(ordinary.descriptor)
	config := net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) (err error) {
		controlErr := connection.Control(func(descriptor uintptr) { err = enablePortReuse(int(descriptor)) })
		return errors.Join(err, controlErr)
	}}
	for queue := machine.QueueOrdinary + 1; queue < machine.QueueCount && err == nil; queue++ {
		opened := &socket{
			address: ordinary.address, port: ordinary.port,
			replySources: ordinary.replySources, sessionSources: ordinary.sessionSources,
		}
		if err = opened.openDescriptor(config); err == nil {
			q[queue] = opened
		}
	}
	if err == nil {
		program := unix.SockFprog{Len: uint16(len(steeringProgram)), Filter: &steeringProgram[0]}
		err = os.NewSyscallError("setsockopt SO_ATTACH_REUSEPORT_CBPF",
			unix.SetsockoptSockFprog(ordinary.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program))
	}
	if err != nil {
		q.merge()
	}
	return err
}

// merge closes all sockets but the ordinary one.
func (q *queueSockets) merge() {
	for queue := machine.QueueOrdinary + 1; queue < machine.QueueCount; queue++ {
		if q[queue] != nil {
			q[queue].closeDescriptor()
			q[queue] = nil
		}
	}
}

func enablePortReuse(descriptor int) error {
	return os.NewSyscallError("setsockopt SO_REUSEPORT",
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}

// readQueueStats returns the zero value if the kernel lacks SO_MEMINFO.
func (s *socket) readQueueStats() QueueStats {
	var values [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(values))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	return QueueStats{
		DropCount: uint64(values[unix.SK_MEMINFO_DROPS]), CapacityBytes: int(values[unix.SK_MEMINFO_RCVBUF]),
	}
}

// dispatchQueues is dispatchDatagrams for a primary socket that is split.
func (p *poller) dispatchQueues(isDeferring bool) (result dispatchResult) {
	for _, queue := range machine.QueueOrder {
		s, count := p.primary[queue], 0
		if s == nil { // A machine has closed the port.
			break
		}
		if isDeferring && queue.IsDeferrable() || p.isReadable(firstQueueIndex+int(queue)) {
			count = p.drainSocket(s, queue.GetReadLimit())
		}
		hasBacklog := count >= queue.GetReadLimit()
		result.hasBacklog = result.hasBacklog || hasBacklog
		if queue.IsSheddable() {
			p.sheddingBuffers[queue].resize(s, hasBacklog)
		}
		if queue.IsDeferrable() {
			result.deferrableCount += count
		} else {
			result.datagramCount += count
		}
	}
	return result
}

// sheddingBuffer applies a machine.BacklogLimiter to a socket.
type sheddingBuffer struct {
	limiter    machine.BacklogLimiter
	byteCount  int
	hadBacklog bool
}

func (b *sheddingBuffer) resize(s *socket, hasBacklog bool) {
	if !hasBacklog && !b.hadBacklog && b.byteCount != 0 { // It saves a reading of the clock.
		return
	}
	b.hadBacklog = hasBacklog
	if byteCount := b.limiter.UpdateBufferSize(Now(), hasBacklog); byteCount != b.byteCount {
		b.byteCount = byteCount
		// Linux doubles the value. After a failure the queue only stays longer.
		_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, byteCount/2)
	}
}
