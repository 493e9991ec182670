# media-2: a rolling restart of busy servers loses audio

Found in the project's own runs: 0.2 to 1.4 s in 4 of 9 rolling restarts with 1,200 to 3,000 handsets on a loaded machine.

The simulator shows it once processors or links are limited. Frames lost with three servers, 2,400 handsets and groups of up to 30 or 300, one run each:

| Limit in packets/s | Before | Causes 1 and 2 fixed | Also 3 | Also 4 |
|---|---|---|---|---|
| Processor, 30,000 | 15, 168 | 160, 517 | 0, 0 | 0, 0 |
| Processor, 12,000 | 482, 920 | 77, 0 | 0, 4 | 0, 0 |
| Link, 12,000 | 121, 5,959 | 296, 532 | 104, 671 | 0, 0 |

| Cause | Fix |
|---|---|
| 1. A server was ready 0.5 s after its start, with its listeners' notices and handshakes still waiting. The next stop left them one server | Readiness waits for them, for at most 45 s |
| 2. A talker left its old replica 2.5 s after the new one started, on an outdated route | It asks the new replica first |
| 3. The handover stalls the other servers. The restarted one had no stall yet, so it ranked first although routes named it last | A partial path is not compared. A replica reports a warm-up for as long as its listeners wait and another replica's do not |
| 4. A stopping server redirected all registrations at once, which filled the other links | Twelve rounds within 0.6 s |

- **Test.** `TestRollingRestartOfBusyServersBreaksNoPromise`: 13 and 26 violations of P4 before.
- **Cost.** With 2,400 handsets a server is ready after 6 to 15 s instead of 1 s, and never sooner than 0.75 s after its start. A talker sends to two replicas for one round trip longer.
- **Open until [a later fix](bug-K54-link-backlog.md).** On links of 6,000 packets/s, the leadership transfers, the notices of the groups in a call and the moved calls fill the two remaining links for about 2 s, and NACKs and
  Raft's repetitions keep them full. Thousands of frames are lost, also without any redirect. `TestRollingRestartOnNearlyFullLinksBreaksNoPromise` is expected to fail.

## Real runs

Three servers and 2,400 handsets, with each server restarted twice, on a machine with a load average of 25 to 80. They do not separate the versions.

| Code | Violations of P4 per valid run, with the generator's longest lag in ms | Invalid runs, all with violations |
|---|---|---|
| `f440436` | | 2 |
| Before | 2 (71), 2 (98), 0 (91), 0 (59), 0 (23), 0 (17) | 2 |
| After | 16 (178), 0 (37), 0 (15), 0 (54) | 2 |

Those 16 are one event of about 0.2 s at a server's exit, among scattered listeners of 21 groups. That fits the generator's lag, which was not proved to be its cause.

## The gap in `storm_cellular`

A real run with seed 41 had a gap of 220 ms while a server was added. In the simulator, seeds 41 to 43 have one violation of P4, also of 220 ms, and one of P3, both at `f440436` and
now. The real run was not repeated, and none of these was traced.
