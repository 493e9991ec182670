# operator-10: a second restore gave a member the bursts of its absence

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** a membership that a restore ended left no audit entry, so the next restore kept its old start.
- **Fix:** an import moves each start behind the versions at which the replaced state lacked the member. A flag in the imported
  snapshot triggers that, so it happens once, and alike on every replica.
- **Test:** `TestSecondRestoreGivesNoAccessToBurstsOfAnAbsence`.
- **Cost:** protocol version 3.
