# A renewal cut off the end of a page's burst at the time limit

- **Found by** the full CI, after the fix that applies a lowered maximum burst at each renewal. No release had it.
- **Symptom.** A page's burst that reached the limit on a link of 100 ms was never confirmed as stored.
- **Cause.** Once a gateway has reported the limit to its page, `maxBurstEnd` is the deadline of the page's last frames. A renewal moved it back to the present.
- **Fix.** A renewal leaves it alone after that report.
- **Test.** "a burst that reaches the time limit on a slow link is stored" in web/e2e/dead_zones.test.ts: four failures in four runs before.
- **Wrong guess.** Steal time, which was 17 to 26% in that run. The test failed alone too, and a bisection found the commit.
