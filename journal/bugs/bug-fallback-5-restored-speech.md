# fallback-5: restored speech waited in an abandoned fallback group

- **Found by** a developer (a model), in the journal.
- **Symptom.** After a restart, it was never sent.
- **Cause.** Only the live call knew the group that the fallback group had replaced.
- **Fix.** Each burst stores that group, and one rule returns speech for all gateways.
- **Tests.** `TestRestoredSpeechReturnsFromAFallbackGroupWithoutAMajority`, `TestFileOfVersion2OpensWhole`.
- **Cost.** Version 3 of `.speech`.
