# A further call discarded an unsaved alarm

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** With an unwritable state directory and no server, a second call lost the alarm of the first.
- **Cause:** Each call replaced the account's idle handset, to load new credentials, and relied on the file.
- **Fix:** The handset stays, and gets a changed certificate through `SetCredentials`. An alarm uses the last readable
  credentials. A handset that has failed is replaced; no test covers that replacement.
- **Test:** `TestUnsavedAlarmOutlastsFurtherCalls`, `TestEmergencyNeedsNoReadableCredentialsFileOrValidGroup`.
- **Cost:** None known.
