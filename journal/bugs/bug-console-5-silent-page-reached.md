# console-5: a page without coverage counted as reached

- **Found by:** an independent tester (a model), who tested the console.
- **Symptom:** "6 of 6 reached" for 10 s, although one page had never got the incident.
- **Cause:** The gateway's handset outlives the page's link, and joined the incident by itself.
- **Fix:** It asks the page for its selection, and joins when that arrives.
- **Test:** `web/e2e/dead_zones.test.ts`.
- **Cost:** A page joins a new incident one round trip later. Pages of `f440436` keep the old behavior.
- **Not changed here ([K26](bug-K26-reached-without-coverage.md)):** A handset that has joined and then loses coverage counts until its subscription expires, and an idle page notices a silent loss within 10 s.
  Both bounds follow from the idle refresh and ping intervals; a shorter one needs more idle traffic from every handset.
