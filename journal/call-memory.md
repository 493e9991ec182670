# The memory of private calls

## Problem

An independent tester (a model) saw RSS rise from 95 to 592 MB in 170 s at 150 calls per second. A repetition had 100 calls per second
between random pairs of 2,000 handsets, on three servers that shared three cores with the generator and with builds (an invalid run).
RSS was 121, 207, 267 and 296 MB after 40, 80, 120 and 150 s. The live heap after 15,000 calls was 119 MB:

| Owner | MB | Lifetime | Now |
|---|---|---|---|
| Streams, with their timers and layouts | 23 | 10 minutes after the last listener, only for two counters | A call's stream closes with its last listener |
| The call's `Group` and its two maps | 13 | The retention | Derived from the record on demand, behind a weak pointer |
| Arbiters' empty maps of contacts | 2 | The retention | Released |
| Floors, arbiters, call records and locations | about 25 | The retention | Unchanged |
| Sessions, bursts and caches | the rest | Minutes | Unchanged |

One valid run of each version, at 80 calls per second for 125 s (1.3% steal during the second), measured on one server:

| | Live heap after 40, 80 and 120 s | RSS after 120 s | Highest RSS of any server |
|---|---|---|---|
| Before | 33, 59, 83 MB | 221 MB | 272 MB |
| After | 35, 57, 58 MB | 197 MB | 223 MB |

The profiles are sampled, and the runs are too short to show a level. An overloaded run at 100 calls per second showed no gain in RSS (302 MB after 150 s).

`TestStateOfPrivateCallsLevelsOffAfterTheRetention` shows that streams follow the listeners, and that calls and floors level off once they expire.

## Open

A heap profile in the simulator, 30 minutes after 320 calls, left about 2 kB per pair and replica: the arbiter with its last grant, the floor,
the location and the record. They stay until the pair's recordings have expired, so memory follows the number of distinct pairs within the retention
(`TestStateOfPrivateCallsLevelsOffBeforeTheRetention`). Removing idle arbiters would save a third, and needs `spec/expiry.pml` extended. Only range state on disk
would remove the rest.

A sweep of unused groups was the alternative to the weak pointer. It would replace a group that a stream or a query still compares by identity.
