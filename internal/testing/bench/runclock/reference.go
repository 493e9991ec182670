package runclock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
)

// A probe and its reply have the same layout: the run ID, the sender's clock reading, and the
// reference's history time in nanoseconds, each a big-endian 64-bit integer.
const (
	sendTimeOffset      = 8
	referenceTimeOffset = 16
	probeSize           = 24

	replyCount    = 40
	probeInterval = 5 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
)

// Estimate is the local reading at the reference host's history time zero.
type Estimate struct {
	Origin clock.Time
	// Uncertainty bounds the error of Origin in both directions, whatever the path's asymmetry.
	Uncertainty time.Duration
}

// ServeReference answers the probes of one run with the time since origin, until socket is closed.
func ServeReference(socket *net.UDPConn, runID uint64, origin clock.Time) {
	probe := make([]byte, probeSize+1)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(probe)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if isProbeOfRun(probe[:max(size, 0)], runID) {
			binary.BigEndian.PutUint64(probe[referenceTimeOffset:], uint64(eventloop.Now().Sub(origin)))
			_, _ = socket.WriteToUDPAddrPort(probe[:probeSize], source) // The sender retries.
		}
	}
}

func isProbeOfRun(datagram []byte, runID uint64) bool {
	return len(datagram) == probeSize && binary.BigEndian.Uint64(datagram) == runID
}

// EstimateOrigin probes the reference host until it has enough replies or ctx ends. Each reply
// confines the origin to an interval as wide as its round trip; the result is their intersection.
func EstimateOrigin(ctx context.Context, reference netip.AddrPort, runID uint64) (Estimate, error) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(reference))
	if err != nil {
		return Estimate{}, err
	}
	defer socket.Close()
	earliest, latest, receivedCount := -clock.Never, clock.Never, 0
	for ; receivedCount < replyCount && ctx.Err() == nil; time.Sleep(probeInterval) {
		reply := exchangeProbe(socket, runID)
		receivedAt := eventloop.Now()
		if isProbeOfRun(reply, runID) {
			sentAt := clock.Time(binary.BigEndian.Uint64(reply[sendTimeOffset:]))
			referenceTime := time.Duration(binary.BigEndian.Uint64(reply[referenceTimeOffset:]))
			earliest, latest = max(earliest, sentAt.Add(-referenceTime)), min(latest, receivedAt.Add(-referenceTime))
			receivedCount++
		}
	}
	if receivedCount == 0 {
		return Estimate{}, fmt.Errorf("no reply from the reference clock at %s: "+
			"that host is unreachable, or has another workload, host list or start time", reference)
	}
	halfWidth := latest.Sub(earliest) / 2
	return Estimate{Origin: earliest.Add(halfWidth), Uncertainty: halfWidth.Abs()}, nil
}

// exchangeProbe returns the next datagram after sending a probe, or nil.
func exchangeProbe(socket *net.UDPConn, runID uint64) []byte {
	datagram := make([]byte, probeSize+1)
	binary.BigEndian.PutUint64(datagram, runID)
	_ = socket.SetReadDeadline(time.Now().Add(probeTimeout)) // Fails only on a closed socket, as does Write.
	binary.BigEndian.PutUint64(datagram[sendTimeOffset:], uint64(eventloop.Now()))
	if _, err := socket.Write(datagram[:probeSize]); err != nil {
		return nil
	}
	size, err := socket.Read(datagram)
	if err != nil {
		return nil
	}
	return datagram[:size]
}
