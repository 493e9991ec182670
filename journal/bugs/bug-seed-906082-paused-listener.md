# Seed 906082: a listener's own pause delays its later repairs

Found by `ringtalk sim --seed 906082` at `37183fc`: a gap of 216 ms during a drain.

- **Trace.** The talker and the listener kept their server. The listener lost three batches in a row, 1.7 s after a pause of its process, and its first NACK arrived 240 ms after the last batch.
- **Cause.** The batches that had waited during the pause counted as late audio of the path, which lowers the intensity of repair for seconds. In a script, the pause delayed the first NACK by about 70 ms.
- **Fix.** Lateness that a stall of the listener's process explains is no evidence of a queue. The seed passes at that commit with this change.
- **Test.** `TestPauseOfAListenerDoesNotDelayItsLaterNacks`: up to 280 ms before, and 210 ms without the pause.
- **Cost.** None found. With seed 2, `delay_spikes` and `busy_stalls` have no violation before or after, and the LTE trace has 32 and 28.
