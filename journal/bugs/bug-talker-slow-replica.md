# A talker stays with a replica behind a growing queue

Found by running the scenario tests with other seeds: `TestTalkerLeavesAReplicaThatFallsBehind` failed with 11 of 16, with losses of up to 4.3 s.

- **Cause.** The talker took the late acknowledgements for a stall of its own link. It then neither probed the other replicas nor sent to one, so nothing could refute that.
- **Fix.** Persistent lateness probes the parents, and a request that another server has overtaken gets its substitute at once.
- **Test.** That test and `TestQueueThatGrowsQuicklyAtTheTalkersReplicaCostsNoFrame` now pass with 48 of 48 seeds.
- **Cost.** One probe per parent and second while a talker's acknowledgements stay late.

Two more tests failed with some seeds because of real races:

- `Close` ended the sessions 10 ms after the last quality report, which jitter could reorder. It now waits 40 ms. `TestQualityCountsSurviveRegistrarCrashAndClose`: 10 failures of 32 before, none after.
- A join within 3 s after a burst got its end marker as backlog, and reported the burst as missed. `TestOnlyTheBurstsOfEachJoinWithoutCoverageAreReported`: 3 failures of 32 before.
