# One refusing server made SIP calls fail with 403

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** With one address of another overlay in `servers`, 6 to 12 of 30 calls got 403. A server whose clock was ahead
  made a handset report its own certificate as expired, and by reading so did an expired server certificate.
- **Cause:** The gateway took every handshake error as final, and remembered it for later calls. The handset took every
  `ErrExpired` as its own.
- **Fix:** `EventDisconnected.Err` matches `ErrRevoked` or `ErrExpired` only if a server rejected the handset's certificate,
  and for an expiry only if the handset's clock agrees. Only those end a SIP call, or tell a page so. The gateway logs the
  others.
- **Test:** `TestServerOfAnotherOverlayRefusesNoCall`, `TestServerWhoseClockIsAheadDoesNotExpireTheHandset`. No test has an
  expired server certificate.
- **Cost:** A gateway whose servers all belong to another overlay answers 503 after 10 s in place of 403 at once.
