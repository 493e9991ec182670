# fix-143: during an outage, `member add INCIDENT X` dropped a restriction of X's group

- **Found by** an independent tester (a model), in the directory.
- **How it showed:** while X's record had no majority, 41 of 704 command sequences ended differently. In 39, X kept too many permissions. In 2, a confirmed priority was lowered.
- **Cause of the 39:** `awaitLapses` covered only restrictions. Another addition kept the stale permissions and ended the selection.
- **Fix:** a range refuses such an addition with `needs_lapses`, and the proposer repeats it after `awaitLapses`. If X's groups cannot be read, X keeps following them
  and the command fails, so that its repetition finds the current permissions.
- **Cause of the 2:** `permitsMore` ranks a receive-only member below every talker, whatever its priority. So a priority above the groups' counted as a restriction,
  and the next lapse lowered it, also without an outage.
- **Fix:** a named priority above the granted one is an addition by name.
- **Rejected:** calling `awaitLapses` before every addition. Each change of a standing group, and each new member during an outage, would pay for it.
  Keeping the selection of an addition that exceeds the groups' permissions: a lapse would revert it at once, so no listener could be allowed to talk during an outage.
- **Tests:** those in `outage_sequence_test.go` failed on the old code. The first compares 2,548 sequences of three commands with and without an outage: 53 differed, and now none does.
  The tester's script was not kept, so it was not rerun.
- **Cost:** an addition of a selected member takes a second log entry and a read of every range, and up to 4.5 s during an outage.
- **Open:** 23 of the 196 sequences in which X had left the incident before the outage still differ. The incident keeps no record of a member that has lapsed, so
  it adds X like any other handset while X's return is in transit. `TestAdditionByNameKeepsTheRestrictionOfAReturnThatAnOutageDelays` is expected to fail.
  Likewise, an addition that exceeds one permission keeps the other as it is if X's group cannot be read.
