# A further press or a new session moved an unacknowledged emergency into a new incident

- **Found by** an independent tester (a model) of the clients, on real processes. The crew also did not hear the dispatcher's answer while the incident had traffic.
- **Cause.** The incident had replaced the selected group, and only the emergency's claim kept Talk in its group. A press started a new emergency from the selected group, a login, reload or restart dropped the claim, and the scan ranked the selected group first.
- **Fix.** `talkgroup.State.ContinueEmergency` keeps the selection. Each further press uses it, and so does a new session (`Handset.ResumeTalk`, `Membership.resumeEmergency`), from the saved talk group. The scan ranks the emergency's group first, for a page by its open alarm.
- **Rejected.** Leaving `Selected` unchanged until the acknowledgement: a page's selection is computed by its gateways, which may not have the alarm yet.
- **Tests.** The vectors and the model of `talkgroup`, `TestIncidentWaitsThroughFurtherPressesOfAnEmergency`, `TestAnswerToAnEmergencyOutranksANewIncident`, `TestEmergencyOutlastsItsSessionDuringANewIncident`, `TestEmergencyOutlastsARestartDuringANewIncident`, and web/e2e/audiences.test.ts.
