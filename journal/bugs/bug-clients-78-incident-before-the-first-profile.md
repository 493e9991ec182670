# clients-78: no notice of an incident's bursts before the handset's first profile

- **Found by** an independent tester (a model), in the clients. The handset had started without coverage.
- **Cause.** A membership of the first profile is not new, so only the bursts since the join counted. But nobody can join an incident before that profile.
- **Fix.** If the first profile takes over 0.7 s, a join of one of its incidents within 30 s counts from the handset's start.
- **Test.** `TestIncidentBeforeTheFirstProfileReportsTheBurstsOfThisRun`, which failed before. The tester's script passes.
- **Cost.** One query per such incident.
- **Rejected, not built.** Comparing the incident's opening time with the start, which depends on the handset's wall clock.
