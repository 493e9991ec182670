# tcore-2: a handset stayed on an isolated replica

- **Found by:** an independent tester (a model).
- **Symptom:** A crew that reached only that site heard nothing and got no_quorum, without a time limit.
- **Cause:** Only a large group searched for another server when every parent that answered was cut off.
- **Fix:** A parent that may be cut off is not usable, so the backup delivers. The design and its costs are in [partial-reach.md](../partial-reach.md).
- **Test:** `TestHandsetThatReachesOneSiteSurvivesTheFaultOfEitherServer`, and the seeds from 10,000,000,000.
