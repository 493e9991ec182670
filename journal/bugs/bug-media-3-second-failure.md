# media-3: a second failure silences a listener for seconds

Found by random simulations at `ebc35d6`.

| Seed | Cause | Fix | Test, and its loss before |
|---|---|---|---|
| 1000302951 | After an earlier cut, a replica still had an upstream subscription, with no bridge. A listener's request changed nothing until that subscription's next retry | A change of a subscriber's mode updates the upstream modes | `TestAudioBypassesACutThatFollowsAnotherOfTheSameSite`, up to 2.8 s |
| 313818 | A listener was cut off while a burst started, and its relay had failed. Nothing told it of the burst | A relay's child that never acknowledges the start gets the batches directly until it answers | `TestListenersOfFailedRelaysHearABurstWhoseStartTheyMissed`, the whole burst |

**Cost.** An unreachable child of a relay costs its server as much as any other listener.

Seed 312983 is [media-4](bug-media-4-hold-ended-by-a-restore.md). A renewal at `EventLiveLost` would add requests to every stalled uplink, and was not built.

Seed 313055, a gap of 211 ms during a drain and a `cut_access`, was not traced. Its faults fit K75.
