# tcore-4: an idle listener that reached one site lost up to 10 s after a crash

- **Found by:** an independent tester (a model).
- **Symptom:** Up to five bursts were lost whole, until the next refresh.
- **Cause:** In a silence only another parent can announce a burst, and the others were out of reach.
- **Fix:** The backup sends the start of each burst. The design and its costs are in [partial-reach.md](../partial-reach.md).
- **Test:** `TestHandsetThatReachesOneSiteSurvivesTheFaultOfEitherServer`, and the seeds from 10,000,000,000.
