# fix-113: a frozen tab reopened an acknowledged alarm

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** A background tab resumed after the alarm had been acknowledged and dismissed, and sent a press that nobody had made. The fix of page-61 caused it.
- **Cause:** Only the tab that dismissed an alarm remembered that. The other restored its unsent copy, and took the servers' higher sequence for another press.
- **Fix:** A removed alarm leaves a tombstone in localStorage. It has the sequence and the time of the press, so it does not cover a later press of an outdated tab.
- **Test:** "a resumed tab" in `web/src/core/alarms.test.ts`, which failed before.
- **Cost:** A new key, `ringtalk.alarm_tombstones.v1.NAME`, with up to 256 entries.
