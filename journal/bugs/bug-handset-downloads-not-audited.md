# Handsets' downloads were not in the audit log

- **Found by** an independent tester (a model) of the stores, as a lead from the code.
- **Cause.** Only the HTTP API audited access to recordings.
- **Fix.** A server that sends a burst to a handset records `recording.download` within 1 s. More than four handsets in that second share an entry.
- **Test.** `TestDownloadOfAHandsetIsAudited`.
- **Cost.** One entry per download, prefetches included. Catching up does not wait for the entry, so a crash can lose the last second's.
