# clients-205: a gateway closed a handset with unsent receipts

- **Found by** an independent tester (a model).
- **Symptom.** An acknowledgement arrived only at the next login.
- **Cause.** `HasUnfinishedWork` did not count them.
- **Fix.** It does.
- **Tests.** `TestAcknowledgementOutlastsALogoutInAnOutage`.
- **Cost.** The handset stays connected through the outage.
