# operator-21: the `restore --range` that `recover` advises was refused

- **Found by** an independent tester (a model), in the tools of operators. A regression of the fix for operator-1.
- **Cause:** records that held only copied memberships or revocations counted as handsets.
- **Fix:** only defined handsets count. The API marks the others with `is_undefined`.
- **Test:** `TestRangesThatRestartedEmptyAreRestoredWithoutOverwrite`.
