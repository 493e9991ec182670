# fix-111: an offline console's acknowledgement without access applied later

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** A console was offline from before its access expired until after the extension. Its acknowledgement from that time closed the alarm.
- **Cause:** The fix of page-62 needs a refusal, and the message had no time.
- **Fix:** `acknowledge_alarm` has the age of the click. The gateway applies the check of Go consoles, and answers `acknowledgement_refused`.
- **Test:** "Offline console" in `web/e2e/reconnection.test.ts`, which failed before.
- **Cost:** The dispatcher acknowledges again. The page and its gateway both need the new version.
