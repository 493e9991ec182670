# operator-4, upgrade-2, K2: a server was ready while recordings had one copy

- **Found by** independent testers (models) of the operator's tools and of upgrades: replacing or rolling back one server after
  another, each after `/readyz` and a clean `status`, lost stored bursts. K2 is from the simulator.
- **Cause.** Readiness ignored recordings, and a partner with an empty disk counted as a second copy. A commit that followed its
  partner's restart was recognized by a window of 15 s, and repaired 15 s later.
- **Fix.** A partner is unverified from any sign of a loss until a pass that started later succeeds; its bytes are pending meanwhile.
  A starting server asks every live peer whether its pass for this boot ID has succeeded, and waits for its own passes and for the open
  alarms. Each copy states the partner's boot ID, which replaces the window. The old binary answers `/readyz` in a rollback,
  so a stop also waits up to 5 s for those passes.
- **Rejected.** Comparing digests directly: under load they are never equal. Asking every peer at a first start: 1,000 servers would
  open a million sessions, so an empty store first asks three servers per site whether it has run before.
- **Tests.** `store_readiness_test.go`. A commit 20 s after the wipe passed on the old code too, because its caller had timed out.
- **Cost.** One call per server at each restart, and up to 5 s at a stop. Partners of `f440436` cannot confirm, and are not awaited.
