# A leader with a slow disk waits for a follower that has recovered

- **Found by** an independent tester (a model) of the elections' fixes, in two of two runs.
- **Symptom.** With fsyncs of 950 ms on one of three servers, and two stalls of 1.2 s on another, 3 of 12 groups got `no_quorum` until 3 s after the last stall. No hold ended.
- **Cause,** from the code. Since the fix of core-50, one stall of a follower blocks the handover for `slowDiskPeriod`. That fix stays, because core-50 ended holds.
- **Fix.** A follower's stall no longer counts once it has stored an entry that the stalled leader queued after the stall and is still writing.
  A shorter period was rejected: with rare writes, an equally slow follower would look fast between them.
- **Test.** `TestSlowLeaderHandsOverAfterBriefFollowerStall` failed before. The original script passed twice, and that of core-50 once, without a refusal.
- **Cost.** None known.
