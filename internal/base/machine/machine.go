// Package machine is the boundary between the deterministic protocol code and whatever drives it:
// an event loop on real sockets, or the simulator.
package machine

import (
	"crypto/cipher"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"ringtalk/internal/base/clock"
)

// MaxDatagramSize is the largest UDP payload that a node sends or accepts, in bytes.
const MaxDatagramSize = 1200

// Machine is a server or a handset without I/O. All calls come from one goroutine.
//
// The driver calls Advance after each batch of HandleDatagram calls, before and after any other
// call into the machine, and whenever NextDeadline has passed.
type Machine interface {
	// HandleDatagram processes one datagram. It may modify datagram and does not retain it.
	HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte)
	// Advance runs the due timers and passes all pending output to the Sender.
	Advance(now clock.Time)
	// NextDeadline returns when Advance is next required, or clock.Never.
	NextDeadline() clock.Time
}

// Sender transmits datagrams without blocking.
type Sender interface {
	// SendDatagram copies datagram before it returns. Delivery is not guaranteed.
	SendDatagram(destination netip.AddrPort, datagram []byte)
}

// Environment is everything that a Machine takes from its driver.
type Environment struct {
	// Scheduler belongs to this machine alone.
	Scheduler *clock.Scheduler
	Sender    Sender
	// Random supplies jitter and identifiers that need not be secret.
	Random *rand.Rand
	// Entropy supplies key material.
	Entropy io.Reader
	// WallClock dates certificates and log records. No lease, expiry or timeout depends on it.
	WallClock func() time.Time
	Logger    *slog.Logger
	// SampleLoad returns the host's load since the previous call. Only admission control calls it.
	SampleLoad func() Load
	// CryptographyStub is nil except in the largest simulations. No driver of real sockets sets it.
	CryptographyStub CryptographyStub
}

// RecoverableStealShare is the part of a virtual core's steal time that counts as idle. Most steal time is the wait of an
// idle core for its wake-up, which ends as the load rises (journal/larger-batches.md).
const RecoverableStealShare = 0.5

// Load is what a driver knows of the processors on which its machine runs.
type Load struct {
	// Utilization is the share of the time, from 0 to 1, for which the scarcest of them was busy.
	Utilization float64
	// Bottleneck names the measurement that Utilization has, for the log.
	Bottleneck string
	// HostUtilization is the share, from 0 to 1, of their usable time that all processes took. It is zero if unknown.
	HostUtilization float64
	// NominalDatagramRate is the number of datagrams per second, sent plus received, that a slow
	// host of this size can handle. It stands in for the capacity that a low Utilization cannot show.
	NominalDatagramRate float64
	// SharesOnlyCore says that the process has a single core, and a busy neighbor on it.
	SharesOnlyCore bool
	// SocketWriteRate is the number of writes to WebSockets per second. They count as datagrams.
	SocketWriteRate float64
	// LinkPacketRate is the number of packets per second, sent plus received, that the host's link carried for all
	// protocols and processes. It is zero if unknown.
	LinkPacketRate float64
	// LinkSendRate is the outgoing part of it. LinkDropRate is the rate of further ones that the interface dropped.
	LinkSendRate, LinkDropRate float64
}

// RaiseUtilization makes utilization, limited to 1, the Utilization if it is higher.
func (l *Load) RaiseUtilization(bottleneck string, utilization float64) {
	if utilization = min(utilization, 1); utilization > l.Utilization {
		l.Utilization, l.Bottleneck = utilization, bottleneck
	}
}

// CryptographyStub replaces key agreement and encryption, and disables the check of certificate
// signatures. Only the simulated network implements it.
type CryptographyStub interface {
	// NewCipherSuite returns the primitives of one handshake.
	NewCipherSuite(staticPublicKey []byte) noise.CipherSuite
	// NewCipher returns the cipher of one direction of a session.
	NewCipher(key [32]byte) cipher.AEAD
}

// AddJitter returns a uniformly distributed duration between 75% and 125% of interval.
func (e Environment) AddJitter(interval time.Duration) time.Duration {
	return interval*3/4 + time.Duration(e.Random.Int64N(int64(interval/2)+1))
}

// ComputeBackoff returns initial doubled retryCount times, at most limit, with AddJitter applied.
func (e Environment) ComputeBackoff(initial, limit time.Duration, retryCount int) time.Duration {
	const maxDoublingCount = 16
	return e.AddJitter(min(initial<<min(max(retryCount, 0), maxDoublingCount), limit))
}
