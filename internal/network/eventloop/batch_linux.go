//go:build !portable

package eventloop

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/machine"
)

// batchSize is the number of datagrams per system call. Larger batches are no cheaper per datagram.
const batchSize = 64

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// batchSlot is the memory to which one messageHeader points.
type batchSlot struct {
	vector unix.Iovec
	// address holds a sockaddr_in or a sockaddr_in6.
	address unix.RawSockaddrInet6
	control packetInfoMessage
	// The extra byte lets the machine recognize an oversized datagram.
	content [machine.MaxDatagramSize + 1]byte
}

// batch holds the arguments of recvmmsg or sendmmsg. The batch API of golang.org/x/net is not used
// because it allocates an address per datagram and waits in the runtime's network poller.
type batch struct {
	headers [batchSize]messageHeader
	slots   [batchSize]batchSlot
	count   int
}

func newBatch() *batch {
	b := &batch{}
	for index := range b.slots {
		slot, header := &b.slots[index], &b.headers[index]
		slot.vector.Base = &slot.content[0]
		slot.vector.SetLen(len(slot.content))
		header.Name = (*byte)(unsafe.Pointer(&slot.address))
		header.Control = (*byte)(unsafe.Pointer(&slot.control))
		header.Iov, header.Iovlen = &slot.vector, 1
		header.resetLengths()
	}
	return b
}

func (h *messageHeader) resetLengths() {
	h.Namelen = unix.SizeofSockaddrInet6
	h.SetControllen(int(unsafe.Sizeof(packetInfoMessage{})))
}

// transfer calls recvmmsg or sendmmsg. The call cannot block, so it bypasses the Go scheduler.
func transfer(systemCall uintptr, descriptor int, headers []messageHeader) (count int) {
	result, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor),
		uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(result)
}

// receiveFrom replaces the content of the batch with up to maxCount datagrams from s.
func (b *batch) receiveFrom(s *socket, maxCount int) {
	for index := range b.count {
		b.headers[index].resetLengths()
	}
	b.count = transfer(unix.SYS_RECVMMSG, s.descriptor, b.headers[:min(maxCount, batchSize)])
}

// sendTo empties the batch. A datagram that the kernel refuses is lost, and does not affect the others.
func (b *batch) sendTo(s *socket) (failedCount int) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	for index := 0; index < b.count; {
		sentCount := transfer(unix.SYS_SENDMMSG, s.descriptor, b.headers[index:b.count])
		if sentCount == 0 {
			failedCount++
		}
		index += max(sentCount, 1)
	}
	b.count = 0
	return failedCount
}

// appendDatagram seals and adds a datagram that will be sent through s. The batch must not be full.
// If source is the zero value, the kernel chooses it.
func (b *batch) appendDatagram(
	s *socket, source netip.Addr, destination netip.AddrPort, datagram []byte, encryption *machine.Encryption,
) {
	slot, header := &b.slots[b.count], &b.headers[b.count]
	b.count++
	size := copy(slot.content[:], datagram)
	slot.vector.SetLen(min(len(encryption.Seal(slot.content[:size])), len(slot.content)))
	header.Namelen = slot.encodeAddress(destination, s.address.Addr().Is4())
	if source.IsValid() {
		header.SetControllen(slot.control.encodeSource(source, s.address.Addr().Is4()))
	} else {
		header.SetControllen(0)
	}
}

func (s *batchSlot) encodeAddress(address netip.AddrPort, isIPv4Socket bool) (size uint32) {
	s.address = unix.RawSockaddrInet6{}
	binary.BigEndian.PutUint16(s.portField(), address.Port())
	if ip := address.Addr().Unmap(); isIPv4Socket && ip.Is4() {
		s.address.Family, s.ipv4Address().Addr = unix.AF_INET, ip.As4()
		return unix.SizeofSockaddrInet4
	}
	s.address.Family, s.address.Addr = unix.AF_INET6, address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (s *batchSlot) decodeAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(s.portField())
	if s.address.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(s.ipv4Address().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(s.address.Addr).Unmap(), port)
}

func (s *batchSlot) ipv4Address() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&s.address))
}

func (s *batchSlot) portField() []byte { return (*[2]byte)(unsafe.Pointer(&s.address.Port))[:] }
