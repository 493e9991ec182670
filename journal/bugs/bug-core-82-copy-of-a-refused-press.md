# core-82: a copy of a refused press entered the queue

- **Found by** an independent tester (a model) of the core.
- **Shown.** A press got `queue_full`. A later copy took a position that had become free, and its answer was lost. The next member got `queue_full` although no press was open.
- **Cause.** The leader remembered only its refusals of emergencies.
- **Fix.** It remembers every refusal.
- **Rejected by reading.** A release after each refusal: it writes refused presses to the log, or overtakes the commit of the copy.
- **Tests.** `TestUnexpiredCopyOfARefusedPressEntersNoQueue` failed on the old code. The tester's script passes. `TestDelayedRefusalDoesNotEndAnAcknowledgedRequest`
  relied on the acceptance of such a copy. A successor now accepts it, and the test replays the refusal in that epoch. It still fails without the handset's check, and without the refusal's flag.
- **Cost.** Up to 131,072 remembered refusals per server, as before. A press whose refusal is lost no longer gets a position that has become free meanwhile.
- **Limits.** Another leader accepts the copy, and so does this one while it confirms its term for the refusal. The handset cancels it at the first answer that arrives.
