# After a rollback, an incident could stop following a member's groups

- **Found by** `TestRandomRollbacksKeepRemovalsAndEndInAgreement`, written for the repair in [rollback-repair.md](../rollback-repair.md). 20 of 1,500 seeds failed.
- **Causes:** a restored record waited for ever for a source group's assignment, which the restore had dropped. A lapse that a rollback lost was
  not repeated if both copies agreed. An undefined record sent no lapse at the end of its repair.
- **Fix:** after its repair a record awaits no earlier assignment, and every selected member reports its groups once more.
- **Wrong guess:** the first change addressed only the lost lapse, and the seed that it was made for still failed.
- **Also found:** [restore-1](bug-restore-1-unchanged-restriction.md).
- **Tests:** the one above, and `TestIncidentFollowsARecordThatWasRestoredBehindItsSource`.
