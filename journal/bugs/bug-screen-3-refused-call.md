# Speech for a refused call went to the group

- **Found by** an independent tester (a model).
- **Symptom.** Talk, 0.5 s after a call to a revoked handset.
- **Cause.** The refusal returned Talk to the group at once, without a tone.
- **Fix.** A failed call is announced with a tone and a notice, and Talk sends nothing until 5 s after it and after the last press.
- **Test.** `audiences.test.ts`: "Talk sends nothing just after a call has been refused".
