# operator-2: a restored revocation was not enforced

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** the backup read the list before the record.
- **Fix:** leaders publish what the list lacks in each new generation.
- **Test:** `TestRevokedRecordIsUnpublishedUntilListed`, which covers only the comparison.
- **Cost:** a scan per restored range.
