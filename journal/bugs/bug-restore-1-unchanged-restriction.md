# restore-1: a second restore lifted a restriction that had been repeated

- **Found by** `TestRandomRollbacksKeepRemovalsAndEndInAgreement`, which then omitted such changes.
- **Symptom:** a restore brought back a member's old restriction, and a dispatcher set the same one again. The restore of a newer backup lifted it.
  The API's removal of a member that the first restore had dropped was undone likewise.
- **Cause:** the audit log had only differences. After a rollback, the state to which they refer is not that of every backup.
- **Fix:** a range that was ever rolled back audits every restriction and removal that names a member.
- **Tests:** `TestSecondRestoreKeepsARestrictionAndARemovalThatChangedNothing` failed on the old code. The random test has lost both
  exceptions, and passed 600 seeds.
- **The same mistake:** the removal of a handset that had already left an incident excluded it without an audit entry. A first test of that passed on the old code,
  so the fix was dropped. Then 3 of 1,500 random histories brought the handset back. It is audited now: `TestRestoreKeepsTheRemovalOfAHandsetThatHadLeftAnIncident`.
- **Cost:** one audit entry for each repeated request in such a range.
- **Not covered:** an import of a roster that reports no change sends no request, and a `replace` does not name the members that it omits.
  Neither removes a member that is absent, so a newer backup that has the member restores it.
