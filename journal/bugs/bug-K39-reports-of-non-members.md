# K39: any handset could store reports in any group

- **Found by** the project's own review (fault-tests.md).
- **Cause.** Membership was not checked, because a member that has just been removed still reports.
- **Fix.** A report is stored only from a subscriber, a member or a former member. Others are acknowledged and discarded.
- **Tests.** `TestReportOfANonMemberIsNotStored`; `TestRemovedMemberReportsWhatItPlayedBefore` guards the exception.
- **Cost.** A server without a replica reads the directory for a report of a handset that is not subscribed there.
