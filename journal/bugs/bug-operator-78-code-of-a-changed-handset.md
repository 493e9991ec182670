# operator-78: two restores lost the code of a changed handset

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After an older and then the latest backup, an unused code was unknown if its handset's expiry or role had changed later.
- **Cause.** The first import dropped the code of a record that it left undefined. The later change gave that record the higher access version,
  so the second import copied its empty code. The fix of operator-65 covered only unchanged records.
- **Fix.** The undefined record keeps the hash in `suspended_code_hash`, which cannot be redeemed. An import that defines the handset returns it.
  A revocation, a new code or a new handset of that name ends it.
- **Rejected.** Keeping it in `code_hash`: a new handset of that name would inherit the code.
- **Test.** `TestTwoRestoresKeepTheCodeOfAChangedHandset`. The tester's script passes.
- **Cost.** One field, which only an import of protocol version 3 writes.
