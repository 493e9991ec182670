# inv-call-reuse: a name's next holder could get the calls of a deleted dispatcher
- **Found by** a reader of the journal (a model).
- **Cause:** after the loss of a range only the audit log has the deletion, and an expired entry read as no deletion.
- **Fix:** `FetchDeletionTime` then returns the latest time that such a deletion could have.
- **Test:** `TestLostRangeExcludesNoDeletionBeforeTheAuditRetention`. It checks that time, not a download through the API.
- **Cost:** only operators get a dispatcher's own calls that precede its certificate, the loss of its range and `audit_retention`.
- **Still open:** a deletion and a burst are compared by date, so clocks that differ by more than `CallExpiryMargin` can still expose a call.
