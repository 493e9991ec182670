# page-62: an acknowledgement without access applied later

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A dispatcher clicked Acknowledge after its access had expired. The alarm closed when the access was extended.
- **Cause:** The console repeated each unconfirmed acknowledgement, also after a refusal.
- **Fix:** A loss of the access or the role discards them, and the button is inactive while the servers refuse the page.
- **Test:** `web/e2e/reconnection.test.ts`, which failed before.
- **Cost:** The dispatcher acknowledges again. A console that is offline for the whole time without access gets no refusal; fix-111 covers that.
