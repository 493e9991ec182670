# page-4: a burst that reached the time limit was shown as not stored

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** With a round trip of 60 ms, "The start is not stored", although it was.
- **Cause:** That of page-1: the gateway ended the burst at the limit, and the page had a few more frames.
- **Fix:** At the limit the gateway tells the page, and takes the frames in transit until its release, for at most 500 ms, as after a revocation. The text for a refused upload no longer says that nothing is stored.
- **Test:** `web/e2e/dead_zones.test.ts`.
- **Cost:** A page's burst can exceed the limit by its round trip.
- **Failed attempts:** The report blamed the ticket's frame limit, which has 3 s to spare.
