# K66: closing a very large incident stalled servers and filled its range (partly fixed)

- **Found by** the project's own [measurements](../background-administration.md).
- **Symptom:** 15 closed incidents of 40,000 members under one name made a snapshot of 42 MB, so `backup` would fail until they expired.
- **Cause:** closing encoded and decoded the group with each member's selection, which nothing reads afterwards, and then updated the
  history of the discarded original.
- **Fix:** the closed copy has only the members and their history. On a host with a load average of 80, the median time of one close was
  158 and 227 ms before, and 66 and 81 ms after.
- **Test:** `TestRangeWithManyClosedIncidentsFitsInABackup` failed on the old code.
- **The limit of a backup** is in [bug-K66-large-backup.md](bug-K66-large-backup.md).
- **Profiled, and not fixed (size-1):** with 100,000 members a read takes 110 ms and a deletion 202 ms. Of the read, 34% is encoding and 31% sorting.
  Of the deletion, 49% is planning and 26% editing the maps. No local change reaches one frame's 20 ms: that needs reads in pages, a deletion in several
  log entries, and snapshots in steps, since each compaction encodes the group too. `TestGroupOfTheLargestSizeIsReadAndDeletedInShortSteps` is expected to fail.
- **Failed attempt (size-1):** a deletion that moved the group to the closed ones, without a plan, a copy or an edit, took 102 ms of processor time instead of 191 (medians of 7, on a busy host).
  It must still sort the members, queue their tombstones and audit them. A snapshot of that range took 162 to 207 ms, so the stall would remain. It was not kept.
- **Open:** reading or deleting a group is still one step; reading 100,000
  members took 134 to 176 ms on that host. The elections during an import of 400,000 handsets were not investigated.
