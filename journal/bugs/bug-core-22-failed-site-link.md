# core-21, core-22, core-23: changes did not cross a failed link between two sites

Found by an independent tester (a model), in the core. Both sites still reached the third, and every range had its majority.

- **Symptom.** A removed member went on talking in its incident, up to 45% of the handsets were not told of a new incident, and `handset revoke` said "no majority".
- **Causes.** A server only followed redirects, so it never reached a leader across the cut. A replica that had lost its leader kept its handsets' registrations.
- **Fix.** A caller that does not reach the leader asks a follower to forward the request, with the original deadline and call ID. A registrar needs a live leader.
- **Failed attempt.** Forwarding without the original call ID applied a command twice after a lost response (`TestRetransmittedStoreIsAppliedOnce`).
  Forwarding alone left 15 of 60 handsets without the incident.
- **Tests:** `TestEveryServerChangesEveryRangeWhileTheLinkBetweenTwoSitesIsCut` and `TestIncidentReachesEveryHandsetWhileTheLinkBetweenTwoSitesIsCut`. Both failed before.
- **Cost.** Three optional fields. A follower of `f440436` does not forward. A refresh of a registration during an election is redirected.
