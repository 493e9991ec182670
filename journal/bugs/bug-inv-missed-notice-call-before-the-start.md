# inv-missed-notice: a Go handset got no notice of a call from before its start

- **Found by** an independent tester (a model).
- **Cause.** A run looked for the bursts of a call only from its own start, because it did not know what earlier runs had played.
- **Fix.** The saved receipts have the time of the last contact, and the next run looks from there. A run without a profile passes the time on unchanged.
- **Test.** `TestCalleeGetsOneNoticeOfACallFromBeforeItsStart`: after a close and after a crash, with a run without coverage between, and no notice of a played burst or in a further run.
- **Cost.** `SavedReceipts.calls_known_at_ms`, which earlier releases ignore. It is by the handset's wall clock: one that is set back hides calls, and one that is set forward repeats notices.
  The first run after the upgrade has no such time.
- **Still open.** An order or an emergency's message in a group that the handset has not joined. Nothing reaches such a member, so a notice needs a new message to every member, or polling.
