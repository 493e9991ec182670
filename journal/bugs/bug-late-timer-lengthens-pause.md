# A late timer lengthened a deliberate pause beyond 200 ms

- **Found by** a developer (a model), in a real run of `storm_cellular` at half its size: a P4 gap of 217 ms that lost no frame.
- **Cause.** The player holds a frame for up to 190 ms while its successor is repaired. That left 10 ms for the timer, which was 27 ms late.
  The simulator's timers are exact.
- **Fix.** The pause is shorter by the recent peak of the timers' lateness, up to 50 ms. A later run then had 205 ms from a handset's first
  stall, so a hold that is not needed to meet the deadline now ends 30 ms sooner too.
- **Test.** `TestLateTimersDoNotLengthenAPause`, `TestHoldEarlyInABurstLeavesAMarginForAStall`.
- **Cost.** On a host with late timers, a repair has up to 50 ms less before its frames are skipped.
