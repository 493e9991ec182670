# gateways-10: queued private speech was refused after a restart

- **Found by** an independent tester (a model).
- **Symptom.** The answer was discarded with `no_such_group`.
- **Cause.** A call accepts no press a minute after its last request, and the new handset made none.
- **Fix.** That refusal requests the call again. Only the refusal of that request is final.
- **Tests.** `TestQueuedAnswerReopensItsCallAfterARestart`.
- **Cost.** About 1 s.
