# K53: servers on a shared core starve their own disk writes

Found by rerunning the script of an independent tester (a model), area audio: 2,700 handsets connect to three servers on one core, and press. Two runs had 715 and 219
`no_quorum`, 2 and 52 expired holds, and about 360 listeners that lost over 200 ms. No link is limited. The simulator has no threads, collector or shared core, so
[the earlier fix](bug-K53-handshake-queue.md) passed there. The first cause dates from before `f440436`; the later commits were not bisected.

| Cause | Fix |
|---|---|
| 1. A busy one-core server put 19 nice levels between its loop and its other threads, for good. The neighbors' loops took all the time: threads waited about 1 s per second, disks counted as stalled, and peers as down | The priorities apply only while other processes use at most a fifth of the core, and only if they can be undone |
| 2. The handshake rate rose to 1,000 per second at a utilization of 1, since it followed the median capacity | It returns to 200 from a utilization of 0.7 |
| 3. One stall made every talker add a second server: 445 streams became 787 | A talker waits 160 ms longer while both servers are loaded |
| 4. Admission used a capacity from before the neighbors were busy, and left too little for the recordings of ended bursts | On a shared single core, 70% counts as capacity, and a fall counts after 750 ms |
| 5. The processor's queue counted as a link's limit for 30 s | Not at a utilization of 1 |

Every real run, with a tracing copy of the script. Most ran two at a time on a busy host.

| Fixes | `no_quorum` / listeners with over 200 ms lost |
|---|---|
| None | 1,284/785, with 29 expired holds. No later run had one |
| No priorities at all | 0/0, 0/0, 75/2, 0/0, 4/1 (overlapped the next) |
| 1 | 237/0 (overlapped the previous), 0/2, 0/0, 3/0, 2/0. With presses for 35 s: 0/0, 0/0, 106/340 |
| 1, and a saturated processor states a backlog (not kept) | For 35 s: 6/492, 0/0, 53/135 |
| 1, 2 | 170/182, 8/0, 0/0, 1/149 |
| 1 to 3 | 15/0, and three of 0/0 |
| All but 3 | Seven of 0/0, and 0/100 while the handsets stalled for 417 ms |
| All | Seven of 0/0, and 0/2 while they stalled for 221 ms |
| All, with the original script | Three of 0/0. After the merge: 7/326, 0/0 |

**That failure was not traced, and has no test.** Minutes later the host had a load average of 324 and stalled disk writes, which may explain it. In the same period,
`k54-without-surge.sh` had 104 `no_quorum` once, and then passed.

- **Tests.** `TestBusyLoopOutranksOtherThreadsOnlyWithoutANeighbor`, `TestSharedCoreKeepsMoreSlackAndFollowsASlowdownSooner`, `TestSelectWaitsLongerWhileBothPeersAreLoaded`.
  `TestMassConnectionToSlowProcessorsCostsOnlyNewPresses` passed with 40 seeds, so it is no longer expected to fail with some.
- **Cost.** Those servers grant 1,050 to 1,670 presses, against up to 1,850 without the reserve, and 550 to 700 before. A one-core server without `RLIMIT_NICE` no longer
  outranks its collector; see [admission-budget.md](../admission-budget.md#collections) for that gain. A talker leaves a failed server 160 ms later if the servers are loaded.
