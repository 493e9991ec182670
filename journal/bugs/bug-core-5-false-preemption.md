# core-5: `preempted` by an emergency that gets `no_quorum`

Found by an independent tester (a model), in the core. A leader without a majority ended a hold for an emergency that it could not commit.

- **Cause.** It told the holder before the commit.
- **Fix.** Only the committed revocation is announced. Confirming the epoch first would save only the fsync, and does not prove that the write succeeds.
- **Test.** `TestEmergencyWithoutAMajorityPreemptsNobody`.
- **Cost.** One round trip between sites: the simulated median from emergency to grant is 612 ms, and was below 590 ms.
  `TestPreemptionDoesNotWaitForTheCommit` required the early notice; `TestPreemptionWaitsForOnlyOneCommit` replaces it and allows that 30 ms.
