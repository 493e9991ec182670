# A SIP test's ports were released while its gateway still sent to them

- **Found by:** The project's own journal (test-harness.md), which calls the reservation inexact. The gap was found by
  reading.
- **Symptom:** Two SIP tests once got stray datagrams. That was not reproduced.
- **Cause:** A caller's reservation ended before the gateway's cleanup, which repeats an unanswered BYE for 2 s. Another test
  could reserve that port meanwhile. The earlier failure to bind port 18265 was the overlap with the RTP range, which no
  longer exists.
- **Fix:** A caller ends its call before it releases its ports.
- **Test:** `TestReleasedPortsOfACallerGetNoDatagrams`.
- **Cost:** None. A program that ignores the lock ports can still take a reserved port.
