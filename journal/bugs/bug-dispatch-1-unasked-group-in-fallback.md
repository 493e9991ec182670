# Speech for a working group went to the fallback group

- **Found by** an independent tester (a model). With two sites, an emergency or a selection in a group that was not joined before was heard by everyone.
- **Cause.** Each group that no answer listed counted as unavailable, although the handset had not asked about it.
- **Fix.** `Fallback.UnavailableGroups` has only groups that an answer covers. Queries include the talk groups of the profile.
- **Test.** `TestFallbackReplacesOnlyAGroupThatIsKnownToBeUnavailable`, `TestFallbackCoversOnlyTheGroupsThatWereAskedAbout`.
- **Cost.** A query is up to 64 IDs longer.
