# inv-drain-request: an empty disk inherited its predecessor's drain

- **Found by** the project's journal, and listed by an independent tester (a model).
- **Symptom.** A drained server was replaced by an empty disk whose clock was before the old one's last start. The new server drained itself.
- **Cause.** Only the wall clock put a new disk's first request above the earlier ones.
- **Fix.** Only a server writes its own requests. So one that has no stored record of an earlier run supersedes a later request that contradicts its own.
- **Test.** `TestEmptyDiskWithAnEarlyClockDoesNotInheritADrain`. The fix has no cost.
- **Limit.** A new server with such a clock that restarts before it has reached any peer has an earlier run, and still inherits the drain. `drain --cancel` ends it.

## An old disk follows an outdated request

`TestLateWitnessCancelsAResumedDrainUnlessItWasRequestedAgain` reproduces this, but only while every server that knows the later request is down. Each running server then has the same
disk and messages as if that request had never been made, in which case the drain must continue. It ends when one of them returns, and loses no data. So it is no wait while all servers run.
