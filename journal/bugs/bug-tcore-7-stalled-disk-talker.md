# tcore-7: a stalled disk cost a talker that reached one site 1.0 to 1.5 s

- **Found by:** an independent tester (a model).
- **Symptom:** The listeners lost the first 51 to 73 frames.
- **Cause:** The stalled replica cannot apply the grant, so it dropped the frames, and the talker had no other path.
- **Fix:** The talker also uses its backup, and the replica passes the frames that it cannot accept to another. The design and its costs are in [partial-reach.md](../partial-reach.md).
- **Test:** `TestHandsetThatReachesOneSiteSurvivesTheFaultOfEitherServer`, and the seeds from 10,000,000,000.
