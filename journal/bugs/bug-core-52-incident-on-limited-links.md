# core-52: an admitted burst of a large incident overloads limited links

Found by an independent tester (a model), area core. Reduced here; [a later fix](bug-K54-link-backlog.md) closed what this entry leaves open.

- **Symptom.** Three servers with links of 6,000 packets/s, 1,200 handsets and an incident of 300 members, with no fault: 299 to 1,037 violations of P3 per real run, gaps of up to 3.3 s,
  `no_quorum` and ended holds. The simulator had 795, 378 and 760 with seeds 1 to 3; f440436 has 409, 308 and 0.
- **Causes,** from each server's load samples and from variants of the code.
  1. The first batch to 300 subscribers and its acknowledgements take the link 100 ms, but were repeated after 25 ms. A start cost twice the steady rate.
  2. Since the fix of audio-4, a burst was charged only for direct listeners, and during a mass join by an old count: 1,195 datagrams/s for 300 members.
     A queue makes the children of relays send NACKs, so they are served directly: one server went from 63 to 308 streams.
- **Fix,** only where the link has a known limit. The repetition waits for that queue, relayed listeners are charged, and a growth of an eighth is reported at once.
- **Result.** The original script passes in 3 of 3 real runs. Of 16 simulations (seeds 1 to 4: original, no relays, 1% emergencies, 1% loss), 4 have violations instead of 16.
- **Failed attempts.** The counts alone: 4 of 4 seeds fail, also with a preferred burst counted twice. The later repetition alone: 3 of 4.
  The fix, with the double count and with saturation announced from reservations: 2 of the remaining 4 still fail, so neither was kept.
- **Open.** A server below 0.4 takes any burst, even one that by itself needs half of its link. With 450 members, 3 of 3 seeds fail. Refusing it would leave the group unable to talk.
- **Tests.** `incident_limited_link_test.go`; `TestIncidentThatNearlyFillsLimitedLinksBreaksNoPromise` is expected to fail.
- **Cost.** In the original workload, 251 instead of 220 of 906 presses get `overloaded`. With 300 subscribers on such a link, a lost first batch is repeated 100 ms later.
