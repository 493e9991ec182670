# clients-72: no notice of an incident that opened and closed without coverage

- **Found by** an independent tester (a model), in the clients.
- **Cause.** A profile named only present memberships, so the handset never learned the incident's name.
- **Fix.** `HandsetProfile.ended_assignments` has the record's eight latest tombstones. For a new one that was not in its previous profile, a running
  handset asks for the bursts as it does after leaving a group. The servers still decide which it may list.
- **Test.** `TestIncidentThatOpensAndClosesWithoutCoverageReportsItsBursts`, which failed before. The tester's script passes.
- **Cost.** Up to eight names per profile, which earlier handsets ignore. The registrar must be upgraded.
