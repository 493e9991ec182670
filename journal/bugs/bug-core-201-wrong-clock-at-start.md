# One wrong clock at a server's start deleted its recordings

Covers core-201, core-202, core-203 and core-204.

- **Found by** an independent tester (a model) of the core, with a clock offset for one process.
- **Symptoms.** A clock that was two days ahead for 3 s at the start deleted all of that server's recordings, without a repair. One that was behind kept expired audio.
  A step forward renewed the server's certificate with a future date, which `remove-server` then did not revoke.
  With one server down, a leader whose clock was behind gave its bursts an expiry in the past.
- **Cause.** Expiry was limited by the clock at the start plus the uptime, and that clock was read before any peer had answered. The renewal used the local clock.
- **Fix.** `Overlay.GetExpiryTime` starts from the median of the clocks that are known 5 s after the first contact, and nothing expires before. Recordings and calls use it.
  Renewals and revocations of servers use ring time, and a revocation covers the date in the server's record.
  If two clocks disagree, a burst's expiry follows the later one.
- **Tests.** `TestServerThatStartsWithAWrongClockDeletesRecordingsOnTime`, `TestBurstKeepsItsRetentionIfOneOfTwoClocksIsWrong`. The certificate's case has only the tester's script.
