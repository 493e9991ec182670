# After `restore`, a corrected member by name no longer followed its groups

- **Found** by an independent tester (a model), with random sequences and a restore on three servers.
- **Symptom:** a member whose permissions had been lowered since the backup could talk after its group had made it receive-only, or stayed receive-only after its group had lifted that.
- **Causes:** only the repair pass set `keeps_named_inputs`, not the correction that the command applies before the import; the earlier test imported an uncorrected snapshot.
  A lapse of a member by name was repeated as a restriction. `keepNamedMembers` deleted the inputs of a member that was selected by name after the backup, which the audit log does not show.
- **Fix:** `encodeCorrection` sets the field for both, by the cluster's version. Such a lapse is repeated as a derived change. The import keeps the inputs if the replaced state has `is_selected_by_name`, which only protocol version 5 writes.
- **Test:** `TestMemberByNameFollowsItsGroupAfterEachKindOfCorrection`. **Cost:** none.
