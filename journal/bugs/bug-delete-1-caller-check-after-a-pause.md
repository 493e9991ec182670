# delete-1: just after two servers were paused, a deletion could end no membership

- **Found by** the [review of the tests](../test-review.md) (a model): a dropped case failed in 4 of 97 runs.
- **Symptom.** The request reported no majority and changed nothing, although other ranges had one. Any request that confirms its caller's role could fail so.
- **Cause.** The check of the caller asks range 0 and three more from a random offset. Paused servers still count as alive, so all four could have both as voters. Range 0 could also be selected twice.
- **Fix.** While the selected ranges share two voters, the selection prefers a range that lacks one of the shared voters.
- **Tests.** In `TestRefreshRevocationSucceedsJustAfterTwoServersArePaused`, 80 of 1,200 checks failed before, and none does now. The dropped case is `TestDeletionEndsMembershipsJustAfterTwoServersArePaused`.
- **Cost.** Still four reads. If all ranges share two voters, as with three servers, each check examines every range's descriptor in memory.
- **Wrong turns.** A simulation with 8 ranges never failed, since its placement does not depend on the seed. Selecting only ranges that share no majority with each other finds none with four servers.
