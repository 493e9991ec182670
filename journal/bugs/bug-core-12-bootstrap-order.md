# A press at startup got `no_quorum` while one site was down

- **Found by:** An independent tester (a model), in the core.
- **Symptom:** With 30 addresses sorted by site, handsets that started in the failed site dialed only its servers until the
  press timed out.
- **Cause:** The addresses were dialed in order, at most five within the timeout of a press.
- **Fix:** The dials step through the list by about a third of it. If three are unanswered while a press waits, more follow
  at once, until over a third of the addresses are dialed. A server that has queued the handshake stops that.
- **Test:** `TestPressAtStartupWhileOneSiteIsDownIsNotRefused`, `TestPressAtStartupIsNotRefusedForAnyOrderOfAddresses`, which
  fails with the stride alone.
- **Cost:** A handset that presses without any server and has nine or more addresses keeps up to 16 handshakes open in place
  of 3.
- **Measured** with the fixes of K71 and of the home servers: `lte_trace` had 170 violations of P3 in six seeds before and 173 after,
  with 10 to 51 per seed. `busy_stalls` was unchanged, and `delay_spikes` lost 7 frames in place of 2, without a violation.
