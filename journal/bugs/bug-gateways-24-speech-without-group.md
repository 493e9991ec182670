# gateways-24: speech in a call to `*9` stayed queued

- **Found by** an independent tester (a model).
- **Symptom.** It played during a later cut.
- **Cause.** The invalid group counted as a temporary failure.
- **Fix.** It is a permanent refusal, with a tone and a log record.
- **Tests.** `TestSpeechWithoutAGroupIsDiscardedAndLogged`.
- **Cost.** None.
