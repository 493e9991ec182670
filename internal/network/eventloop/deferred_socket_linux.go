//go:build !portable

package eventloop

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/machine"
)

// steeringProgram returns the index of a socket in its SO_REUSEPORT group: 1 if the UDP payload
// starts with machine.DeferrableFlag, and otherwise 0. Classic BPF needs no privileges.
var steeringProgram = [...]unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: machine.DeferrableFlag, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
}

// openDeferredSocket opens a second socket at the address of s, to which the kernel steers the
// deferrable datagrams. s gets SO_REUSEPORT only after its bind, so a second server on the same
// address still fails to start.
func (s *socket) openDeferredSocket() (*socket, error) {
	if err := enablePortReuse(s.descriptor); err != nil {
		return nil, err
	}
	deferred := &socket{address: s.address, port: s.port}
	err := deferred.openDescriptor(net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) (err error) {
		controlErr := connection.Control(func(descriptor uintptr) { err = enablePortReuse(int(descriptor)) })
		return errors.Join(err, controlErr)
	}})
	if err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(steeringProgram)), Filter: &steeringProgram[0]}
	if err := unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program); err != nil {
		deferred.closeDescriptor()
		return nil, os.NewSyscallError("setsockopt SO_ATTACH_REUSEPORT_CBPF", err)
	}
	return deferred, nil
}

func enablePortReuse(descriptor int) error {
	return os.NewSyscallError("setsockopt SO_REUSEPORT", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}
