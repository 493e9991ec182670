# The command of an earlier release wrote incomplete backups

- **Found by** a review of the journal by a model.
- **Symptom.** dcdc0b6's `backup` omits acknowledged, unresolved alarms and ignores waiting ranges. Its `restore` rewrites snapshots without the later fields.
- **Cause.** Servers did not know the version of a command.
- **Fix.** A corrected snapshot without an import plan is refused, which is exactly that of a command before 7d72c679. The two commands' backup requests are identical, so from cluster version 5 a snapshot request that is signed by a key and names no version is refused while such an alarm or waiting range exists.
- **Tests.** `TestCommandOfAnEarlierReleaseIsRefusedOnlyIfItMayLoseState`.
- **Cost.** In those two states the command of 7d72c679 is refused too, after the upgrade.
