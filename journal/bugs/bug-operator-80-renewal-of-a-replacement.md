# operator-80: a restore revoked a replacement device that had renewed

- **Found by** an independent tester (a model) of the operator's tools. It was a regression of fix-142.
- **Shown.** A device renewed, and was replaced after a backup. On new servers, its replacement renewed between the restores of that backup and of the latest, and was then revoked.
- **Cause.** The older backup brought its own `min_renewed_issued_at_s`, so the first device's legitimate renewal counted as one that had missed the revocation.
- **Fix.** An import keeps only the value of the state that it replaces.
- **Test.** `TestRenewalOfAReplacementBetweenTwoRestoresKeepsItsAccess` failed on the old code. The tester's script passes.
- **Cost.** A backup that is taken between two such restores does not carry the renewal to a third overlay.
