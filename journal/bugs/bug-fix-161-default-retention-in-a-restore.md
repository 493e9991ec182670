# fix-161: a restore forgot a raise that was made with `--retention default`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A group of 1m followed the overlay's 90d until a restore. A talker that returned after 1m got `upload_refused`.
- **Cause.** The import recorded the replaced retention as zero. It cannot read the overlay's, which is not in the range's log. An incident that one restore closed and another reopened lost its history too.
- **Fix.** The import marks the element of the history with `includes_default`. Readers resolve it, and so does the group's next change of retention. A reopened incident keeps its history.
- **Rejected.** Reading the server's copy of the overlay's retention during the import: replicas could apply the entry differently.
- **Tests.** `TestRestoreKeepsARaiseToTheOverlaysRetention` failed without the fix. Also `TestImportsKeepTheOverlaysRetentionsThatTheGroupFollowed`.
- **Cost.** One field in protocol version 3. If the overlay's retention is later raised and then changed again, the bursts from before the restore can get that raise too.
