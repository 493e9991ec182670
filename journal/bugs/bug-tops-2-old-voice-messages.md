# tops-2: searches by capture time omitted the voice messages of 7d72c679

- **Found by** an independent tester (a model), on real processes. An export of their period had status 0 and no row.
- **Cause.** That release wrote no keys in the scope of voice messages, and nothing added them.
- **Fix.** The store's writer adds them once, 4,096 bursts per commit, under a stored cursor. Until it has finished, a search reads the scope of all bursts.
- **Test.** `TestSearchFindsBurstsThatWereStoredWithoutTheirScopes`.
- **Cost.** One read of every burst's record after the upgrade, and one key that 7d72c679 ignores. It delays no repair, unlike the conversion of format 1.
- **Not covered.** Messages that 7d72c679 stores after a downgrade of a converted store.
