# fix-162: a replacement overlay repeated tokens until its restore

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `init --authority` and `group create`, tokens started at 1 again. Running listeners played none of the repeated ones, and a talker's unsent burst was refused.
- **Cause.** Only a restore or a recovery raised the minimum token.
- **Fix.** A leader proposes grants with the greater of the range's generation and `servers_valid_from` in seconds. Every later generation exceeds both, even on a slow clock.
  The command's field exists in `f440436`, so its replicas apply it alike. The setting is in each server's configuration, also of one that is added later, and of an overlay that `f440436` created.
- **Rejected.** Creating the ranges in a later generation: generation zero tells the directory that a range awaits its restore (operator-70). Reading the wall clock at the first grant: a restore in that second would repeat the token.
- **Tests.** `TestFirstTokenOfAReplacementOverlayExceedsThoseOfEarlierGenerations` got token 1 without the fix. `TestTokensOfAReplacementOverlayRiseInItsFirstGeneration` covers a later restore and recovery.
  The tester's script passes, also if the lost overlay had been restored.
- **Cost.** A range's first grant waits for a lease after the election, as after a restore.

## A leader of `f440436`

- **Cause.** It proposes the range's own generation, so it starts an unused group at 1. Upgraded replicas must apply its grant alike.
- **Fix.** `init --authority` writes `min_protocol_version: 3` into every configuration, and `f440436` refuses to start with that unknown key.
- **Test.** `TestServersOfAReplacementOverlayRequireProtocolVersion3` failed on the old code.
- **Cost.** The hosts of a replacement overlay need this release.
- **Open.** The `init --authority` and `enroll-server` of `f440436` write no such key. `TestGrantOfAnEarlierReleaseRepeatsNoTokenOfAReplacedOverlay` is expected to fail.
