# access-52: an import that moved crews between an incident's groups removed them briefly

- **Found by** an independent tester (a model), in access control. Three of six trucks left the incident, returned, and could no
  longer fetch its earlier bursts.
- **Cause:** the import sent additions and removals together, and tags before both. A removal that reached the handset's record
  first caused a lapse. A move from a tag to a group had the same fault.
- **Fix:** for an incident's member that gains a group, the import applies tags and removals only once the record has the new
  groups (`roster/moves.go`). A repeated import waits too, because it stores a membership again that the record lacks.
- **Test:** `TestImportMovesIncidentMembersWithoutRemovingThem`.
- **Cost:** such an import lists the handsets at least once more. The member briefly counts toward both groups' limit of 100,000,
  which the check before the import takes into account.
- **Rejected:** two passes without waiting, since each range delivers its assignments at its own pace; setting the union of the
  tags first, which can exceed their limit.
