# core-81: a listener that was connected before a restore was not told of its missed burst

- **Found by** an independent tester (a model) of the core.
- **Cause.** While the group was lost, the listener's query got `not_entitled`, and it forgot the burst.
- **Fix.** For 7 days after a loss, a query of an unknown group about tokens from before that loss gets an empty, partial answer. Handsets repeat such a query with backoff, also those of `f440436`.
- **Rejected.** Answering `unavailable`: handsets would repeat it every 4 s and dial further servers.
- **Test.** `TestListenerIsToldOfABurstThatIsStoredAfterTheRestore` failed before. The tester's script passes.
- **Cost.** The event can follow the restore by up to about half of the outage, and at most an hour.
- **Limit.** A group that is created again before the restore is not unknown, so its queries are answered as before.
