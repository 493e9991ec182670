# operator-85: bursts of a restored group missed a raise of the retention

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A group got its own retention, was deleted, and returned with a restore. Its new bursts were deleted after 1 minute, although the overlay's retention had been raised to 730 days.
- **Cause.** The group returns with the backup's version, which its deleted copy also had. The expiry followed only the first incarnation with that version.
- **Fix.** The expiry is the latest of all incarnations whose versions include the burst's. No log command changes.
- **Test.** `TestBurstOfARestoredGroupFollowsARaiseThatItsDeletedCopyDoesNot` failed before. The tester's script passes.
- **Cost.** The bursts of a group that had the name between the backup and the restore are kept for the restored group's retention, if that is longer.
