# Changes undid each other, or did not say what had applied

Covers tools-5 = dispatch-4, inv-late-import, inv-partial-delete, usage-3, and the dispatcher role in a mutual-aid file.

- **Found by** independent testers (models) of the operator's tools and of dispatch.
- **Profiles.** The command line and the import read a profile and wrote all five fields, outside the request's precondition. A change now names its
  fields, and the range merges them. Preparing before the read would have fixed only the command line: an import reads once and runs for minutes.
  Tests: `TestConcurrentProfileCommandsKeepEachOthersFields`, `TestConcurrentChangesOfDifferentProfileFieldsBothApply`.
- **A delayed import of a range** had no precondition. It now names the generation that its client read, which a successful attempt ends.
  If no attempt succeeded, the delayed one can still apply; the command has then failed and asked for a repetition. Test: `TestDelayedImportIsRefusedAfterALaterAttempt`.
- **A deletion** spans ranges, so a concurrent change can refuse one part. It then revokes the handset, has the reason `partly_outdated` and says what has applied, and the
  command line completes it. Taking a new base on the server was rejected, since a paused server would then undo a later change. Test: `TestDeletionThatIsRefusedAsOutdatedHasChangedNothing`.
- **A revocation without a majority** stores nothing, and the documents said that it applies later. The command now says that it is not stored. A provisional revocation
  was rejected: the server cannot confirm the caller's role then, so revoked operator credentials could revoke everyone through a server that is cut off.
  Test: `TestChangeWhosePreparationFailsSaysThatItIsNotStored`.
- **Mutual aid** refuses every role but crew. Test: `TestImportCreatesNoOperatorSilently`.
