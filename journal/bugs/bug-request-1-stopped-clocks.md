# request-1: a request's age does not count the time for which its server's clocks stop

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** In the simulator, with an age that stays zero, an abandoned addition undoes a later removal. No real host was suspended or paused: the test host is shared, and this round has no virtual machines.
- **Cause.** A request under 1 s old takes the range's current revision as its base. The age came from `CLOCK_MONOTONIC`, which stops during a suspend.
- **Fix.** The ages of a request and of its connection use the event loop's clock, which counts a suspend. No test shows that difference. It has no cost.
- **Open.** A hypervisor can stop that clock too, which also violates the assumption of leases. `TestChangeOfAServerWhoseClocksStoppedDoesNotUndoLaterChange` is expected to fail.

| Rejected by reading | Reason |
|---|---|
| The wall clock | It stops too, and is corrected only after the request has continued |
| Regarding a revision that is dated in the server's future as a sign of a pause | Revisions never decrease, so one wrong clock would make every later change of a record `superseded` |
| A round trip to the client after each read of a base | Every change would wait for it, and for TCP's delayed acknowledgement, once per range |
