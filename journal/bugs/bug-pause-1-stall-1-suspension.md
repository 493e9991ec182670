# pause-1, stall-1: a voter that had returned could not vote

- **Found by** the project's runs on real processes, and an independent tester (a model).
- **Symptom:** after a pause of 11 s and another server's crash, 73 of 79 presses got `no_quorum`.
- **Cause:** after 7.5 s a failed voter became a learner, and its promotion needed both others.
- **Fix:** it keeps its vote for the hold-down period ([stalling-voters](../stalling-voters.md#the-suspension)).
- **Tests:** `TestReturnedVoterReplacesAnotherAfterAnyOutageWithinTheHoldDownPeriod`, `TestStallingVoterCausesNoRefusalAfterAnIsolationWithoutDurableMarkers`.
- **Cost:** K48 again covers the whole hold-down period (`TestCallsResumeAfterARebootWithinTheHoldDownPeriodOfAnotherSite`, expected to fail).
