# A withheld grant overtook a request of a higher priority

- **Found by** a model that read the journal; reproduced in the simulator.
- **Cause.** Only an emergency returned a committed but unsent grant to the queue.
- **Fix.** Any higher priority does. The third part of `spec/turnover.pml` already allows that step at any time.
- **Test.** `TestNoGrantOvertakesAQueuedRequestOfAHigherPriority`.
