# A console on a slow link could go without its alarms for over a minute

- **Found by** CI: in `known_issues.test.ts`, a console at 32 kbit/s did not have 300 alarms after 60 s. That run left no trace.
  Traces of the same case in Chromium showed the cycle below at 16 to 24 kbit/s (4 of 14 runs above 37 s), and one turn of it at 32 kbit/s (1 of 14).
- **Cause.** Three mistakes together made a cycle of about 23 s without progress.
  1. A link's datagram path opened behind the first fragments, so its least round trip included their queue, and `isQueueing` stayed false. Samples above 2 s were
     discarded. Each late acknowledgement then started four more rounds of repairs of all unacknowledged messages. A page sent up to 129 kB instead of 10 kB.
  2. A pong waited for more than 3 s behind those, or behind the fragments of both connections. The page closed both, and read the alarms again from their start.
  3. The console's poll of `/v1/status` took about half of the link meanwhile.
- **Fix.**
  1. A round trip above 800 ms, in which no frame arrives in time, counts as a queue whatever the least one is. Such a path gets no repairs, and the WebSocket carries the messages.
  2. The close timeout runs from the last reply to a request that preceded the ping, on any connection. Failover does not use that timeout.
  3. A call's next fragment waits for the updates of alarms that are being read.
- **Result.** 14 loads of a console with 300 alarms at 16 to 32 kbit/s, on a busy host. With 2 and 3 alone, 6 reconnected and 3 had no alarms after 40 s. With all, none
  reconnected: 8 to 10 s at 32 kbit/s (11 to 22 s before), 12 to 17 s at 24 and 23 to 24 s at 16.
- **Tests.** `TestRepairsDoNotFillASlowLink` (9 kB of pings cost up to 122 kB before, and 20 kB now); `connection.test.ts`.
- **Cost.** A silent gateway is closed up to 3 s later for each earlier request that is answered meanwhile. The late frames of `order_test.go` are unchanged.
- **Wrong guesses.** That the close timeout alone caused it: its fix left the cycle. That CPU load did: 100 runs beside load or pauses all completed within 23 s.
- **Still open: fix-60.** The IDs of 300 alarms exceed what that link carries in 1 s.
