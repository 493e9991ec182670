# operator-68: an expiry date in the past opened acknowledged alarms again

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A dispatcher acknowledged an alarm. A later import gave it yesterday as `expires_at`, and the acknowledgement became void.
- **Cause.** The acknowledgement was compared with the expiry, and not with the time at which that was set.
- **Fix.** It is void only if it follows both.
- **Test.** `TestPastExpiryVoidsOnlyTheAcknowledgementsAfterItWasSet`.
- **Cost.** None.
