# tcore-1: a graceful restart silenced a talker that reached only that site

- **Found by:** an independent tester (a model).
- **Symptom:** Its bursts were granted and acknowledged, and nobody heard them until the replica exited.
- **Cause:** The stopping replica kept answering, so the handset sought no other server, and the listeners had left that replica.
- **Fix:** The handset has a backup, and a reply says that its sender is leaving. Such a replica also passes the frames of a talker that needs a backup to another replica. The design and its costs are in [partial-reach.md](../partial-reach.md).
- **Test:** `TestHandsetThatReachesOneSiteSurvivesTheFaultOfEitherServer`, and the seeds from 10,000,000,000.
