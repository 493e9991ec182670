# sip-fallback-test: a flaky test of the fallback group

- **Found by** the release audit.
- **Symptom.** `TestSpeechStaysInTheFallbackGroupIfTheCallersGroupIsReceiveOnly` got no grant. A copy that printed the answer failed 7 of 60 runs, each with `receive_only` and a profile without `south`.
- **Cause.** A group confirms a new member before the handset's record has the membership. The test cut the site off in that moment, and the record said that the account was receive-only everywhere, so the refusal was right.
- **Fix.** The test waits for the record.
- **Tests.** That test.
- **Cost.** None. A real cut within milliseconds of a change has the same effect.
