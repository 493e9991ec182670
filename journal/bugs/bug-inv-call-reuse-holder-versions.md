# inv-call-reuse: a name's next holder got calls that were dated after the deletion
- **Found by** a reader of the journal (a model). It is the rest of [the earlier fix](bug-inv-call-reuse-expired-audit-entry.md).
- **Cause:** the API and a handset's replay compared a burst's date with those of the deletion, the enrollment and the certificate.
- **Fix:** opening a call reads both records anyway. It stores their versions in the call, and each grant copies them into its burst. A deletion at or above that version hides the burst on both paths. No clock takes part.
- **Wrong guess:** dating the deletion after the call. A call already raises the version of its members' range, so the expected-to-fail test, which made no call, showed the wrong thing. The leak was the certificate's date, which skipped the check. Dating the certificate later would deny the new device every replay until that date.
- **Test:** `TestNextHolderOfANameGetsNoCallFromClocksThatWereAhead`; through the API, `TestNewHolderOfANameHasNoAccessToTheCallsOfTheDeletedOne`.
- **Cost:** 19 bytes in a call's record, ticket and burst. A read of the record if the handset's access has changed since the call.
- **Limit:** calls from before cluster version 5, and deletions that a lost range took with it, are still compared by date.
