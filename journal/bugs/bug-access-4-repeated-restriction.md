# access-4: a repeated restriction made a member permanent

- **Found by** an independent tester (a model), in access control.
- **Cause:** a change counted as a restriction only if it lowered the stored permissions.
- **Fix:** it also counts if it names a permission below the default and raises none.
- **Test:** `TestRepeatedRestrictionDoesNotMakeAnIncidentMemberPermanent`, which was an expected failure.
