# A repeated enrollment or demotion succeeded without taking effect

- **Found by** an independent tester (a model), as a lead from reading the code.
- **Symptom:** while range 0 had no majority, the second attempt of a re-enrollment got its certificate, and the old device kept its access.
  A repeated demotion succeeded likewise.
- **Cause:** only the command that creates a revocation returned it, and so only that one waited for the list.
- **Fix:** a command also returns its handsets' revocations that are still in the outbox.
- **Test:** `TestRepeatedChangeFailsWhileTheRevocationListIsNotWritable` failed on the old code.
- **Cost:** a device cannot be replaced while range 0 has no majority. Its code stays usable with the same key.
