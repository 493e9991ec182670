# A link that has filled must drain

This solves what [admission-budget.md](admission-budget.md#packet-limit) left open.

Problem: three simulated servers with 1,080 handsets run a surge at 5,000 packets/s each, and the limit then falls by a third.
Within 5 s every hold had ended, every press got `no_quorum`, and the links were still full 25 s after the surge.
`TestFullLinksRecoverDuringASurge` is that scenario.

We suspected Raft's retransmissions and recording's calls. Counts by message type showed that they come second. Ten seconds in, the handsets
offered 5,400 `Subscribe` and 5,400 `FloorRequest` datagrams per second, and the servers forwarded 2,000 more, to links that carry 10,000 in all.

## Each change

One run each, cumulative.

| Change | Result |
|---|---|
| A reply says that the link is full. Subscriptions then repeat every 3 s, and presses every 500 ms to one parent | Presses get `overloaded` again after 5 s. Fragments keep the links full, and nothing is granted |
| A large message is not queued behind an equal one, and the fragment window shrinks to 4 instead of 32 | Calls resume after 14 s. 11 leases expire |
| Batches say it too, and a listener sends one NACK per proven gap | NACKs fall from 2,300 to under 100 per second in the third second. 7 leases expire |
| One sample of 250 ms suffices instead of two | 1 lease expires |
| That sample must show both delay and loss | 2 leases expire. Loss alone would have ended all repair on a merely lossy network |
| Recording and registration requests repeat every 3 s | Those of recording halve. The recovery is no faster |
| The server discards listings while its link is full | No gain, since the work only waits. Not kept |

Over 12 start times, 16 to 58 presses got `no_quorum` in the first 5 s, and none after 20 s. From then on the links
carried 25 to 38 grants per 5 s. Up to two of the holds that began in the first 5 s expired.

## What remains

P8 is still violated in those first seconds. An idle handset learns of the state only from a reply, so it repeats its first request at the full rate.
For the next 10 s, listeners look up the bursts that they missed and talkers complete their recordings. That traffic counts as load, so few presses are admitted.
