# review-3: a replaced directory kept a valid server from starting

- **Found by** an independent tester (a model), of the code outside the simulator.
- **Shown:** after `replace-server --address`, the ignored old directory still displaced another server with its former port.
- **Cause:** `ListServers` compared each server also with those that do not run.
- **Fix:** replacements by name are decided first, and only servers that would run compete for ports.
- **Test:** `TestOnlyServersThatCannotRunTogetherReplaceEachOther`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** none.
