# operator-9: a cut-off server stayed ready

- **Found by** an independent tester (a model), of the operator's tools.
- **Shown:** `/readyz` was 200 for 30 s on a server without UDP, while the others committed 30 changes.
- **Cause:** a replica that no leader reaches stays current, and readiness asked for nothing else.
- **Fix:** each local replica must reach a leader with a majority, by the rule that `status` uses. A server without replicas needs an answer from any peer within 3 s.
- **Test:** `TestCutOffServerGivesNoFalseAnswer`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** a server is unready during an election in one of its ranges, and while one has no majority.
