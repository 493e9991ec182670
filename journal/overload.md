# Retransmissions under overload

Problem: in the storm on separate machines, cutting off a site raised the servers' packet rate by up to 100%, and nine tenths
of the misses followed. The simulator, with unlimited CPU, showed neither.

## Finding the cause

A scratch build gave each simulated server, or each site, a FIFO queue with a fixed service rate and random stalls (12 servers,
1,000 handsets). It is not committed; `internal/scenario/overload_test.go` keeps the essential case. With a capacity of 2 to 2.9
times the mean load, one stall was enough for a collapse that never ended: 96 to 99% of the bursts were missed.

To a listener, a queue looks like a burst of losses. Each late batch drew 9 NACKs and 18 answers per listener, talkers repeated
every 7 ms on two paths, and every suspected replica failure sent route notices to all listeners. All of that lengthened the queue.

## Each change

Missed bursts at 8,000 packets/s per server with stalls of 120 ms, over several seeds. Rows are cumulative; they were not
measured separately.

| Change | Missed bursts |
|---|---|
| A repair budget per server: 0.3 repairs per delivery, with a reserve for first copies | 57 to 70% |
| One NACK in early rounds, the expensive round as late as possible, at most 24 fast repetitions by a talker | 30 to 53% |
| No route notices for a replica's liveness (a talker asks at its press); backoff for notices and floor requests | 16 to 41% |
| Congestion mode: queueing delay selects 6 frames per datagram, longer timeouts and 2 NACKs | 3 to 13% |
| Final constants | 0.2 to 4% |

At 6,400 packets/s with stalls of 60 ms: 96% before, 0.7 to 6% after. In the committed test, queues at all servers multiplied
the traffic by 3.07 before and by about 1.8 after. Five frames per datagram in congestion did worse than six.

Without overload, batches of 4 frames after the first 12, and the cheaper early rounds, cut the servers' datagrams per
listener-frame from 0.47 to 0.38.

## The return of a site

- Fan-out servers that were cut off still acknowledged talkers. They now say that they may be cut off, and listeners and talkers
  prefer the standby.
- Isolated replicas campaigned all the time, and every peer probed at a fixed rate, so the return began with a burst. A replica
  now campaigns only if it can reach a quorum, and retry intervals grow with the number of failed peers.

## Failures

- Detecting congestion from a frame's age against an idle baseline did not work: each talker has its own path. The baseline is
  the least age within the burst, and is reset when the path changes.
- Comparing any two acknowledgement delays marked about 1% of talkers congested on an idle network, and congested listeners lost
  up to 12 frames to plain loss. Only consecutive acknowledgements count now, and a full round follows a congested one.
- Postponing the first NACK by a fixed 25 ms raised an incident's datagrams per frame from 0.307 to 0.376. Behind a relay the
  first answer then came too late to prevent the expensive round. The postponement now uses only real slack: 0.303.
- A collapse remains possible. With servers about 65% busy, cutting off a site and healing it still caused one in the model.

## Clock bias

After a mass reconnection every clock sample had waited in one direction, and frames played up to 565 ms after capture. A dialer
now compares its least round trip with that of the previous session, and treats half of the excess as age. In the scenario test
the latest frame went from 443 ms to at most 400 in 40 seeds. Applying the bias of the primary session to all paths was wrong.

The correction had a cost of its own. A retransmitted handshake with a returning replica gave a bias of 128 ms for one round trip,
and listeners that got that copy of a frame first dropped it. That was half of the misses in a simulated storm with two restarts
(98 pairs in 8 seeds, 39 after the fix, of which 21 are talkers that crashed). Keeping the later expiry of two copies changed
nothing, since the capture time was the wrong one. A talker now ranks such a session last.
