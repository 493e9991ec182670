# An empty replica of the audit log counted towards a complete read

- **Found by** a review of the fix of [review-2](bug-review-2-partial-audit-log.md), and reproduced in simulation.
- **Symptom.** Two replicas had an entry. One lost its disk and the other was down. A read of the empty and the stale replica omitted the entry, and passed as complete.
- **Cause.** Majorities overlap only if no member forgets.
- **Fix.** An archive is partial if it opened empty or its server is no replica of range 0, until it has the records of a read quorum. A key in its table keeps
  that across restarts. A complete read needs a majority that is not partial, or every replica.
- **Rejected.** Using readiness: that waits only for live replicas, and also follows a plain restart.
- **Test.** `TestArchivistThatLostItsDiskDoesNotCountTowardsACompleteRead`, which failed before.
- **Cost.** With one replica down, one lost disk makes reads partial. `f440436` ignores the key, and its archives count as whole.
- **Limit.** An old copy of `data/audit` is not recognized.
