# A page kept a slow primary gateway while its standby was fast

- **Found by** an independent tester (a model).
- **Symptom.** At 300 ms each way it played 77 of 402 frames.
- **Cause.** Only silence counted as late, and every timeout grew with the round trip.
- **Fix.** A primary whose latest round trip exceeds 250 ms and twice that of the standby is pinged together with it, and is left if that holds for 1.5 s.
- **Test.** `connection_pool.test.ts`: "with round trips of ...".
- **Limit.** The benchmark's emulated pages do not have this rule.
