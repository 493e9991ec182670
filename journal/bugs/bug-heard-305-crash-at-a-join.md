# heard-305 and heard-5: a crash before the handset's own store has written

- **Found by** an independent tester (a model). Both are open.
- **heard-305.** The servers have a join that the handset's store never took, and answer `unknown` for later bursts. `7d72c679` answered `offline`, because the join had not left yet.
- **Why `unknown` is the only sound answer.** Two histories leave the same records. In one the handset crashes at its join. In the other its store takes no write, it plays the later burst,
  and it crashes before a report arrives. `offline` is false in the second, which is heard-5's fault. The designs that were considered all choose that answer:
  - the next run names the run whose receipts it has restored, and the servers end that run's unsaved joins;
  - each save contains the end of the next join;
  - the join leaves only after its write, as it did in effect in `7d72c679`.
- **heard-5** is the mirror image. A crash just before a first frame and one just after it leave the same records, unless a write precedes the audio.
  The sound answer would be `unknown` for the first burst after every crash, however much later. The write would delay the first word by the disk's latency.
- **Tests.** `TestListenerThatCrashedAtItsJoinWasOfflineForALaterBurst` and `TestHeardIsNotOfflineForAListenerThatCrashesBeforeAnyWrite`, both expected to fail.
