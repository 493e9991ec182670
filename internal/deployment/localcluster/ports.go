package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// The ports lie below the ephemeral range, so no outgoing socket takes one while its server restarts.
const (
	firstPort       = 12000
	portPairCount   = 10000
	maxPortAttempts = 1000
)

// ReserveAddress returns a loopback address with an odd port that is free for UDP and TCP. The
// reservation is a listener on the preceding even port, which keeps other clusters from choosing it.
func ReserveAddress() (address string, reservation io.Closer, err error) {
	for range maxPortAttempts {
		port := firstPort + 2*rand.IntN(portPairCount)
		if reservation, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err != nil {
			continue
		}
		address = fmt.Sprint("127.0.0.1:", port+1)
		if err = checkAddressIsFree(address); err == nil {
			return address, reservation, nil
		}
		reservation.Close()
	}
	return "", nil, fmt.Errorf("no free loopback port in %d attempts: %w", maxPortAttempts, err)
}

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
