# page-3: a silent page kept the floor for 18 s

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** A holder went offline or was frozen, and the next talker waited 18 s. A request that was cancelled offline was granted, and held the floor for 12 s.
- **Cause:** The gateway renewed and polled until its read timeout of 15 s, and the page sent its release only once.
- **Fix:** The gateway's handset sends a renewal or poll only within 700 ms of the page's latest message; a page with a press pings every 500 ms. No lease is shortened: to the controller this is a lost renewal. The page repeats an unconfirmed release, with its request ID, to each new gateway for a minute.
- **Test:** `TestGatewayHandsetFollowsItsUser`, `web/e2e/dead_zones.test.ts`, `transmitter.test.ts`.
- **Cost:** A page whose uplink stalls for about 3 s loses its hold, like any handset. `release` has a new optional field, which older gateways ignore.
- **Failed attempts:** The first browser test passed on the released code, because the test's dead zone let the socket's close through.
