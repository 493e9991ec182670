# fix-60: after a rise of the round trip, alarms and replays waited for fragments of 512 bytes

- **Found by:** an independent tester (a model), in the fixes of the page. It is a regression of [page-9](bug-page-9-slow-link-transfers.md).
- **Symptom:** With the round trip raised to 200 ms, a console had a surge of 200 alarms after 9.7 to 15 s, and a replay started after 24.6 s.
- **Cause:** All time above the connection's least round trip counted as transfer time, so each fragment was smaller than the last.
- **Fix:** `FragmentSizer` measures the present round trip with an empty fragment, when the link first limits the size and whenever the size has halved.
  In case that probe was delayed, a fragment grows only while its whole excess time would stay within 1 s.
- **Test:** `fragments.test.ts`; `web/e2e/slow_links.test.ts` (the old page read a recording in 115 fragments). The tester's replay started after 1.6 to 1.7 s.
  On a loaded host the alarms took 0.9, 1.4 and 1.8 s with a probe in each transfer, and 0.4, 0.5, 0.9 and 1.1 s once a transfer started from the connection's latest probe.
- **Cost:** One more round trip in a transfer that the link limits. The protocol is unchanged.
  Each large update still starts at 4 kB and takes several round trips, so an alarm behind such a surge can exceed 1 s.
- **Rejected by reading:** A ping directly before each fragment, since its pong can share a TLS record with the fragment and make a slow link look fast.
  The smoothed round trip, since it includes the wait behind fragments.

## An alarm behind a large update

- **Cause:** The gateway sent no update until the page had read the previous one.
- **Fix:** Meanwhile it sends each round's open alarms at once if they fit into 8 kB, and repeats them afterwards. The protocol is unchanged.
- **Test:** `TestAlarmOvertakesALargeUpdateThatTheConsoleIsReading`, which failed before.
- **Limit:** More than about 30 alarms within 20 ms are a large update themselves, and take several round trips.

## The surge itself

- **Cause:** An alarm is about 250 bytes of JSON, which each of the two gateways sends, and a large update took several round trips.
- **Fix:** The gateway compresses each update once for all pages whose hello has `readsCompressed`. It sends one at once that then fits into 8 kB.
  The next large update still waits for the page, so a long surge does not fill the link.
- **Result:** The time from the raise of a surge to its count on a console, with a round trip of 200 ms. Each figure is one run in Chromium on a loaded host.

  | Alarms | Link | Before | After |
  |---|---|---|---|
  | 200 | Unlimited | 1.7 s | 0.6 s |
  | 200 | 1 Mbit/s | 2.4 s | 0.3 s |
  | 200 | 256 kbit/s | 6.9 s | 0.7 s |
  | 200 | 128 kbit/s | 10.5 s | 1.04 s |
  | 500 | 1 Mbit/s | 4.7 s | 1.1 s |

- **Test:** `TestSurgeReachesAConsoleWithoutARoundTrip`.
- **Cost:** The page depends on `fflate`, because the browser's own decompression is asynchronous and would reorder messages.
- **Rejected by reading:** The WebSocket extension for compression, with which a browser also compresses every frame of audio.
- **Open:** A surge that exceeds what the link carries in 1 s. The random IDs of 300 alarms alone take 1.2 s at 32 kbit/s.
  `web/e2e/known_issues.test.ts` shows it, and is expected to fail.

## The first alarm of a surge

- **Cause:** A console showed nothing, and was silent, until all of a large update had arrived.
- **Fix:** The update's first open alarm precedes it as a message of its own. The protocol is unchanged.
- **Result:** With 300 alarms at 32 kbit/s, in two runs each in Chromium, the first was displayed after 0.15 and 0.13 s instead of 6.8 s. All were after 7.2 s instead of 6.8 s.
- **Test:** `TestFirstAlarmOfASurgePrecedesItsLargeUpdate`, which failed before.
- **Rejected by reading:** Sending the latest alarm first, which the others would then displace from the pinned rows. Sending only the count first, which would pass the
  expected failure although the console has no alarm to act on.
- **Open:** The other alarms, as above.
