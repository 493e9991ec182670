# dispatch-17: a voice message expired before any server had it

- **Found by** an independent tester (a model).
- **Symptom.** It was refused as `upload_refused` after a long dead zone.
- **Cause.** The ticket fixes the expiry, and the handset asked for no other.
- **Fix.** After a refused upload, the message requests a new ticket under a new ID, unless its ticket is under 10 s old.
- **Tests.** `TestVoiceMessageWhoseTicketHasExpiredIsSentAgain`.
- **Cost.** A message whose confirmation was lost, and whose recording has expired, is stored again. The handset cannot tell the two cases apart.
