# Without `$HOME`, the handset trusted a predictable temporary directory

- **Found by:** A lead of an independent tester (a model), in the Go client. Shown by a unit test.
- **Symptom:** The handset read and wrote its alarms in `ringtalk-UID` of the temporary directory even if that was a link, or
  writable by all.
- **Cause:** Only its creation set the permissions.
- **Fix:** It must be a real directory that the user owns and nobody else can write. Otherwise `EventAlarmStoreFailed` says
  so, and alarms are still sent.
- **Test:** `TestTemporaryStateDirectoryMustBePrivate`.
- **Cost:** None known.
