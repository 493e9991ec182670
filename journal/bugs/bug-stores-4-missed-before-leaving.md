# stores-4: bursts missed before a leave or an incident's close were never reported

- **Found by** an independent tester (a model) of the stores.
- **Cause.** Only the refreshes of a joined group named ended holds, and the next join took a new baseline.
- **Fix.** Each leave asks for the last burst that began at least 400 ms before it, and then queries the tokens up to that one. A burst that spans two joins is reported once.
- **Tests.** `TestBurstMissedBeforeLeavingWithoutCoverageIsReported`, `TestOnlyTheBurstsOfEachJoinWithoutCoverageAreReported`.
- **Cost.** One list request per leave. A server of `f440436` cannot answer it, and the bursts then stay unreported.
