# `drain --cancel` said "is active" of a server that the others refuse

- **Found by** an independent tester (a model), through the URL of a drained server of 7d72c679 after the upgrade had ended.
- **Cause.** The command trusted that server's own answer.
- **Fix.** It waits up to 10 s until a server with a majority reaches it, and otherwise fails. If no server has a majority, it succeeds with the warning of a partial view.
- **Test.** `TestCancelledDrainFailsUntilTheOtherServersReachItsServer`.
