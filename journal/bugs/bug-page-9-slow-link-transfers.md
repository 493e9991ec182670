# page-9, page-10: long uploads and replays never ended on a slow link

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** At 128 kbit/s the upload of a saved burst restarted forever, and the replay of a long burst failed.
- **Cause:** Each was one WebSocket message. The next ping waited behind it, and after 3 s the page closed the connection.
- **Fix:** An upload, and the reply to any call, cross the link in fragments, one at a time. The page sizes each to occupy the link
  for 100 ms or one round trip, and pauses an upload while its user talks. After an interruption the next part is half as long, and a stored part is not sent again.
  The list of alarms had the same mistake: with 150 alarms a console at 32 kbit/s showed none. An update above 8 kB is now read in fragments too.
- **Test:** `web/e2e/slow_links.test.ts` (15 s of speech at 32 kbit/s; the old page was still offline after 60 s), `transmitter.test.ts`, `TestReplyFragmentsAreValidTextAndBounded`.
  Behind a kernel queue of 128 kbit/s for both directions, a burst of 50 s was stored 22 s after the reconnection and loaded in 20 s; the old page had not stored it after 70 s.
- **Cost:** A reply above 4 kB takes further round trips, at least four for 250 kB. A connection with a pending call pings every 500 ms. The messages are new and optional: with a gateway or page of `f440436` the old behavior remains.
- **Failed attempts:** A longer timeout was rejected: the link would stay full, so live audio and alarms would wait behind the transfer.
