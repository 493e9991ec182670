# Sessions: Noise XX over our own datagrams

## Problem

A server holds up to 10,000 sessions and sends a datagram per listener every few frames. The same code must run in the seeded
simulator, and P1 needs a guaranteed bound on the clock offset of every link.

## Options

Only the last was built. The QUIC figures come from a separate test program on the same machine.

| Option | Finding |
|---|---|
| quic-go datagrams | 20 µs per datagram, 37 kB and two goroutines per connection, 1.2 ms per handshake. It cannot run in the simulator |
| pion/dtls | Goroutines and real timers per connection |
| Noise IK | The dialer needs the server's key, so every redirect and bootstrap list would carry keys, and renewal would invalidate them |
| Noise XX (flynn/noise) | Needs only an address; data follows after one round trip. 0.28 µs per datagram without the socket, 2.5 kB per session, 0.84 ms per handshake for both sides together |

Command: `go test -run '^$' -bench . ./internal/transport` (KVM guest, AMD EPYC, Go 1.26).

## Decisions

- **Clock bounds are intervals, not an NTP estimate.** A midpoint is wrong by half the asymmetry, and a paused process makes that
  seconds. An upper bound needs only "sent before received", and the peer's upper bound is our lower bound. A delayed record
  can only be loose, and the tighter older bound is kept. The test puts all delay in one direction and both clocks at
  opposite rate limits, so that the true offset lies at the edge of the interval.
- **A new instance of the peer discards the old keys at once.** A delayed datagram from before its restart would otherwise be
  converted with the new clock's bounds. The key of `ComputeTag` includes the instance ID for the same reason, but survives a rekey,
  so that frames in flight through a relay do not look altered.
- **Initiations are queued and paced rather than dropped**, so a reconnection peak costs queueing time, not backoff time.
- **Fragments state the sender's oldest unacknowledged sequence**, and sequences start at the sender's clock reading. Either side
  can then lose its state without a reset exchange.
- **Roaming follows QUIC's limit of three times the received bytes.** That costs a roaming listener up to one more round trip
  of frames, which loss repair must fetch. Switching at once would let any enrolled handset direct its audio at a third party.

## Failure found

The random fault test (restarts, address changes, renewals, closes, on a link with 10% loss) failed on its eighth seed. The
dialer changed address between initiation and confirmation while its old keys were already closed. The server answered every
retransmitted confirmation at the old address, and the dialer sent nothing under the new keys until it got an answer. It now sends an empty
datagram under the new keys with each retransmission. 4,000 seeds passed afterwards; 200 run in the test suite.
