# A page's press and alarm waited for the backoff of an outage

- **Found by** a restart of all nine servers under load, with half of the handsets as pages.
- **Symptom:** after an outage of 5 s, presses got `no_quorum` until 2 s after the start, and alarms took as long. A longer outage makes that 4.5 s.
- **Cause:** the wait between two dials grew to 3 s with jitter, whoever waited.
- **Fix:** it is at most 250 ms while a press, an alarm or a console has no gateway. After an outage of 14 s, no press after the start was refused.
- **Test:** "does not wait for the backoff of an outage" in `placement.test.ts`, which failed before.
- **Cost:** four attempts per second from such a page during an outage. A page that only listens still needs up to 4.5 s.
