# Frames played twice after a rejoin or a restart

- **Found by:** Two independent testers (models), in audio and in the Go client (clients-18), and the project's own simulator
  (K92).
- **Symptom:** A handset that left a group and joined it within 385 ms, or restarted that fast, played unexpired frames
  again.
- **Cause:** The call's buffer was the only record of what had played, and a server sends a new subscriber the unexpired
  frames.
- **Fix:** A handset keeps the last played token and sequence of a left group for 1 s. A new run plays no frame that was
  captured before its start, unless a gateway's user supplies the instance and removes duplicates itself. The checker no
  longer excuses a repeated frame after a restart.
- **Test:** `TestReturningListenerRepeatsNoFrame`. The checker test "frame repeats across an interruption" expected that
  excuse, and is now two cases that expect none.
- **Cost:** A handset that starts within 385 ms after the start of a burst misses those frames, and is told so. The rule for
  a restart relies on the estimated capture time.
