# core-2 and K13: `queue_full` below the limit

Found by an independent tester (a model), in the core. Of `queue_limit` + 1 simultaneous presses at an idle floor, one was refused.

- **Cause.** The pending request that becomes the holder counted as queued.
- **Seeds 52015217 and 77006079** at f440436 both start with that refusal. The same handset's next press is then refused at an empty floor. The inferred
  cause is that a later copy of the refused press had entered the queue, and counted against the press that replaces it. The second test scripts that.
- **Fix.** Count neither. The log's commands are unchanged.
- **Failed attempt.** Refusing every copy of a refused request broke `TestDelayedRefusalDoesNotEndAnAcknowledgedRequest`, and was dropped.
- **Tests.** `TestSimultaneousPressesAtAnIdleFloorFillTheWholeQueue`, `TestOwnRefusedRequestDoesNotFillTheQueue`.
