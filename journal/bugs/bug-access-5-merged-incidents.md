# access-5: merging incidents undid a removal and a restriction

- **Found by** an independent tester (a model), in access control.
- **Cause:** the other incident's members by name were encoded like those of `--handset`.
- **Fix:** the change marks them as inherited, so removals by name apply to them. Restrictions apply to every selection ([access-3](bug-access-3-restriction-after-a-move.md)).
- **Test:** `TestMergingIncidentsKeepsRemovalsAndRestrictions`, which was an expected failure.
