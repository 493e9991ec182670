# Audit before the second release

A model that wrote none of the product compared the promises with the rules of `test/audit`, and ran it and fresh seeds.

## Gaps in the rules

| Gap | Now |
|---|---|
| Any failure postponed the deadlines of alarms and of notices until its end. After the loss of a site, neither was checked | Only a lost majority does |
| A failure also postponed a removal | Only a lost majority postpones a revocation, and nothing a removal |
| A sender could claim too much, but never too little | It must learn that its alarm was shown |
| The driver's relays downloaded nothing, so a frame that one missed was a false violation of `replay` | They download |

Leadership under overload, the labelling of replays and alarms that nobody acknowledges have scenario or browser tests only.

## Findings

| Found by | Fault | Outcome |
|---|---|---|
| Seeds 51000959 (P3), 51003459 (P2), and four of P4 | Until its first clock echo, a session's least round trip includes every retransmission of its initiation: seconds, after a server's outage. A renewal, poll or Subscribe of that moment was repeated only after so long | The typical round trip exceeds that of the last initiation by at most 200 ms. A limit on floor requests alone left the P4 seeds. Limiting the least round trip too made exchanges repeat too early on slow paths |
| Separate machines: a hold ended 0.2 ms before its stated lease | An event waits for the next `Advance`, and its lease did not count that time, nor a stall within it | It is subtracted. A tolerance in the audit would have hidden the fault |
| Local audit | A cut-off server returned its 336 frames of a burst of 594 that was confirmed as stored | Fixed in the recordings |
| Seeds 51007720 and 51027244 (P7) | A listener never fetched a burst that was uploaded late | Fixed in the recordings |
| Seed 12, on a branch | The simulator missed a lost majority: only the isolated leader knew that a joint configuration had ended | It also judges the voters that the healthy replicas know |
| Seed 41000961 (P3) | A join in a dead zone retries only its latest entry server, and finds another up to 4 s later | Open. Retrying three entries fixed it, but `busy_stalls` then missed more bursts in five of ten seeds and fewer in none (mean 19.5% to 20.0%) |
| Seed 51000723 (P3) | Both parents of a listener are killed at once. It takes that for a stall of its link for 2 s, and loses 1.18 s | Open: the wait is what keeps stalls from causing failovers |

Seeds 41000352 and 51024947 (P4) have a `cut_access` whose effect begins during a planned change; see [test-harness.md](test-harness.md).

## Overload

Three servers on one core of a busy host, 900 groups, 2,800 handsets that connect at once, at 17533e7. In the first 20 s: 25 `no_quorum`,
49 listeners with lost audio, one alarm after 4.5 s, and three listeners with a frame after 400 ms. In the other 1,703 presses: no violation.
