# A drain of both of a page's gateways lost frames

- **Found by** an independent tester (a model).
- **Symptom.** 7 to 16 frames, in a quarter of the rounds.
- **Cause.** A draining gateway counted as usable, so the next dial waited up to 3.5 s as that of a spare, and the gateways disconnect after 3 s.
- **Fix.** A dial waits only if a usable gateway stays. The emulated pages do the same.
- **Test.** `connection_pool.test.ts`: "a page whose gateways both drain".
