# inv-fallback-talk: a receive-only handset could talk in a site without its record
- **Found by** a code review (a model). It is the rest of [dispatch-3](bug-dispatch-3-stale-permission.md).
- **Cause:** with over three sites, no server of the cut-off site may know the permission.
- **Fix:** a request in a fallback group says whether the handset's latest profile, or its saved one, is receive-only everywhere. That decides only if no replica answers.
- **Rejected:** refusing whoever is unknown silences two fifths of the crews with five sites. Not built: a flag in the revocation list, which every server has. Each change of a membership could then write to range 0 and raise the access version, on which restores depend.
- **Test:** `TestProfileDecidesTheFallbackFloorInASiteWithoutTheHandsetsRecord`.
- **Still open:** a handset that starts during the cut without a saved profile, or is of the previous release, or lies. `TestReceiveOnlyHandsetThatRestartsInASiteWithoutItsRecordGetsNoFallbackFloor` is expected to fail.
