# A server of an earlier release erased profiles, and answered for the overlay

Covers tools-1, tools-6, inv-recover-fork, inv-removed-server and inv-upgrade-alarm.

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A host restored from an image of before the upgrade led ranges, discarded the fields that it did not know, and left the
  replicas diverged. A drained server that was never upgraded omitted alarms from lists and backups.
- **Cause.** The cluster version was the lowest announced version, so it fell again, and four separate checks tried to keep an old server away
  from new state. One exempted voters, and none covered reads.
- **Fix.** The cluster version only rises, and a server below it gets no session. The replicas' store records it in its header before any
  entry that needs it, so the earlier program does not open a current disk either. Protocol 3 is refused, and the code that only it needed is deleted.
- **Tests.** `TestOutdatedServerHasNoPartInAnUpgradedOverlay`, `TestClusterVersionRisesWithTheLastServerAndNeverFalls`.
- **Cost.** Two bytes in each ping and Raft message. No server can return to 7d72c679 once the last one is upgraded.
- **Options.** Storing the version in `members.json` would leave a window in which a follower has a new entry and an old header. Deriving it from the stored
  table at a start would lock out servers that were rolled back while this one was down, so only a server that has joined raises it.
