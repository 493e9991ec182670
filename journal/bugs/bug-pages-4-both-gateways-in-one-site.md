# A page with both gateways in one site stayed in fallback

- **Found by** an independent tester (a model).
- **Symptom.** It reached the connected sites, and dialed none of them.
- **Cause.** Two usable gateways were never replaced, and were compared only with each other.
- **Fix.** While both are in one site or cut off, the page probes up to three other servers about every 4 s, and the first that answers replaces the standby.
- **Test.** `connection_pool.test.ts`: "a page whose gateways ... replaces its standby".
