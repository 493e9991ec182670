package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// Reserved ports lie below the ephemeral range and below the RTP range, which starts at 16384, so that no
// outgoing socket or SIP call takes one while its server is not running. web/e2e/ports.ts has the same values.
const (
	firstPort = 10000
	lastPort  = 16383
	// A TCP listener on a port plus lockPortOffset is the lock that reserves the port among processes.
	lockPortOffset  = 10000
	maxPortAttempts = 1000
)

// Reservation is a range of consecutive loopback ports that no other Reservation on this host includes.
type Reservation struct {
	FirstPort int
	locks     []net.Listener
}

// ReservePorts reserves portCount consecutive ports that are free for UDP and TCP.
func ReservePorts(portCount int) (reservation *Reservation, err error) {
	for range maxPortAttempts {
		if reservation, err = reserveRange(firstPort+rand.IntN(lastPort-firstPort+2-portCount), portCount); err == nil {
			return reservation, nil
		}
	}
	return nil, fmt.Errorf("no %d free loopback ports in %d attempts: %w", portCount, maxPortAttempts, err)
}

func reserveRange(start, portCount int) (*Reservation, error) {
	reservation := &Reservation{FirstPort: start}
	for port := start; port < start+portCount; port++ {
		lock, err := net.Listen("tcp", formatLoopbackAddress(port+lockPortOffset))
		if err == nil {
			reservation.locks = append(reservation.locks, lock)
			err = checkAddressIsFree(formatLoopbackAddress(port))
		}
		if err != nil {
			reservation.Release()
			return nil, err
		}
	}
	return reservation, nil
}

// Address returns the address of the first port.
func (r *Reservation) Address() string { return formatLoopbackAddress(r.FirstPort) }

// Release ends the reservation.
func (r *Reservation) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
}

func formatLoopbackAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func checkAddressIsFree(address string) error {
	// A child process that is forked meanwhile would keep the sockets bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", address)
	if err == nil {
		err = socket.Close()
	}
	return errors.Join(err, listener.Close())
}
