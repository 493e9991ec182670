# A revoked page said "Still trying" and "say it again"

- **Found by** an independent tester (a model).
- **Symptom.** After a reload without signal it also recorded further messages.
- **Cause.** The texts ignored the revocation, which was not stored.
- **Fix.** The account has the revocation until a server accepts the handset again, and the texts name it.
- **Test.** `kept_speech.test.ts`: the two tests of a revoked handset.
