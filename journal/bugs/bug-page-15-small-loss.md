# page-15: a loss below 1% of a burst was not reported

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** Up to 0.6 s of a burst of a minute could be lost without a notice, although a listener is told of every burst that it did not play whole.
- **Cause:** The page used the benchmark's threshold of 99% to discard its gateway's report.
- **Fix:** A burst counts as heard only with all of its frames, as in the Go client and in `heard`.
- **Test:** `web/src/core/catch_up.test.ts`.
- **Cost:** On a lossy link more bursts are listed as partly missed.
