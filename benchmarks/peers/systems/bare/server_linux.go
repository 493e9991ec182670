package bare

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/benchmarks/peers/harness"
)

const (
	socketDescriptor  = 3
	receiveBufferSize = 4 << 20
)

// message has the layout of the kernel's struct mmsghdr.
type message struct {
	header unix.Msghdr
	_      uint32
}

// RunServer forwards datagrams until a system call fails or the process is killed. It blocks in the
// kernel, and every message header is built once and points at the receive buffer.
func RunServer() error {
	err := errors.Join(
		unix.SetNonblock(socketDescriptor, false),
		unix.SetsockoptInt(socketDescriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize))
	buffer := make([]byte, harness.MaxDatagramSize)
	vector := &unix.Iovec{Base: &buffer[0]}
	groups := make(map[uint32][]message)
	for err == nil {
		var source unix.RawSockaddrInet4
		sourceSize := uint32(unix.SizeofSockaddrInet4)
		// Raw system calls keep the Go scheduler out of the measurement.
		size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, socketDescriptor, uintptr(unsafe.Pointer(&buffer[0])),
			uintptr(len(buffer)), 0, uintptr(unsafe.Pointer(&source)), uintptr(unsafe.Pointer(&sourceSize)))
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			return fmt.Errorf("recvfrom: %w", errno)
		}
		vector.SetLen(int(size))
		group := binary.BigEndian.Uint32(buffer)
		recipients := groups[group]
		if size == groupIndexSize {
			// A subscription is acknowledged by sending it back.
			recipients = []message{newMessage(source, vector)}
			groups[group] = append(groups[group], recipients...)
		}
		err = sendMessages(recipients)
	}
	return err
}

func newMessage(destination unix.RawSockaddrInet4, vector *unix.Iovec) message {
	return message{header: unix.Msghdr{
		Name:    (*byte)(unsafe.Pointer(&destination)),
		Namelen: unix.SizeofSockaddrInet4,
		Iov:     vector,
		Iovlen:  1,
	}}
}

// sendMessages sends all messages. The kernel accepts up to 1,024 in each call.
func sendMessages(messages []message) error {
	for len(messages) > 0 {
		sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, socketDescriptor,
			uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
		if errno == 0 {
			messages = messages[sentCount:]
		} else if errno != unix.EINTR {
			return fmt.Errorf("sendmmsg: %w", errno)
		}
	}
	return nil
}
