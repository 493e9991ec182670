# The gateway reordered INFO requests and rejected key 9

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** After a pause of 200 ms, key 9 got 500 in 13 to 15 of 20 attempts.
- **Cause:** sipgo runs each request on its own goroutine, and the CSeq check saw that order.
- **Fix:** The socket's reader queues each INFO for its call, which answers it without sipgo's transaction layer. Key 9 also
  raises its alarm with an old CSeq, and when a BYE overtakes it.
- **Test:** `TestEachEmergencyKeyRaisesOnePress`.
- **Cost:** One goroutine per call. INFO requests and re-INVITEs are each ordered only among themselves.
