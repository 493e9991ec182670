# restore-2: a recovery lifted a restriction that the handset's record knew

- **Found by** a developer (a model), trying the lead "K33 with a stale survivor" on six real servers.
- **Symptom:** one server was down while members were removed and made receive-only. Two others were then lost, and with them the audit log.
  After `recover` the removals held, and the receive-only member could talk in eight groups, although its own range had lost nothing.
- **Cause:** the repair read only the tombstones of the records. It then overwrote their restrictions with the groups' old permissions.
- **Fix:** an assignment that is later and stricter than the audit log counts as a restriction by name, as a tombstone counts as a removal.
- **Test:** `TestRollbackKeepsRestrictionsThatOnlyTheRecordsKnow` failed on the old code. The random rollbacks passed 1,000 seeds.
- **Cost:** without the audit log, a limit that an incident's member had from its groups becomes one by name. The command names it.
