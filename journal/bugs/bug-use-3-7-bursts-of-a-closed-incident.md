# use-3, use-7: the missed bursts of a closed incident were not reported

- **Found by** an independent tester (a model), in plain use.
- **Symptom.** A handset that stayed joined through an incident's close in a dead zone got no `EventBurstMissed`. Nor did one that called `ReportMissedAfter` for a closed incident.
- **Cause.** Only a refresh or a `Leave` looked for unseen tokens, and neither follows there.
- **Fix.** A permanent refusal starts the same query as a `Leave`. So does `ReportMissedAfter` for a group that is neither joined nor in the profile.
- **Tests.** `TestIncidentThatClosesWithoutCoverageReportsItsBurstsIfItStaysJoined` and `TestRestartedHandsetAsksForWhatItMissedInAClosedIncident` failed before. The tester's scripts pass.
- **Cost.** One more query per joined handset at a close or a removal.
- **Not changed.** A group stays joined from a `Press` until its `Release`, also after a refusal.
