# stores-5 = operator-12, upgrade-1: a restart or a removal lost the audit entries of confirmed actions

Found by independent testers (models), in the stores, the operator's tools and upgrades.

- **Cause.** An entry waited 50 ms in memory, and 200 ms more for its copies, while the response left at once. A drained host also removed
  its own servers, and could copy nothing once it was revoked.
- **Fix.** The entry goes to the replicas of range 0 in the loop iteration of its action, and the response waits for a majority of them.
  Without one, the disk of any server in the ring suffices. A drained server removes no other.
- **Alarms** do not wait, because the audit log must not delay them. Their entry leaves together with the alarm's copies. A server that is cut off
  and loses power between the fsync of the alarm and that of its entry, which starts first, can still lose the entry.
- **Rejected:** letting every server audit each alarm. A raise names the location, which changes, so servers would write different entries for one press.
- **Tests:** `TestAuditEntryOfAConfirmedAlarmSurvivesACrash` and `TestDrainedServerRemovesNoOther` failed before. `TestCommittedAuditEntrySurvivesTheLossOfItsServer` covers the new call.
- **Cost.** One round trip between sites and one fsync per audited request. If no server can store the entry, the request gets 503.
