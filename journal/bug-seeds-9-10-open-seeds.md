# seeds-9: failing random scenarios (open)

The checker found these among the 20,000 seeds from 1,400,000 at commit `7cda3fd`. None is traced, and no fix was tried.

| ID | Seed | Violation |
|---|---|---|
| seeds-9 | 1414003† | The crash of one server costs a listener 5.44 s |
| seeds-9 | 1413000, 1400131, 1406400†, 1407883 | A site's crash, a pause of two servers, a site's isolation and a cut from one server cost 1.58, 1.44, 1.04 and 1.02 s |
| seeds-9 | 1402611† | A burst of four frames is lost without a failure |

seeds-10 has [its own entry](bug-seeds-10-stored-revocations.md).

† These pass after the fixes of fix-170, fix-171 and delete-1, which may only have changed their executions. Trace them at `7cda3fd`.

`TestRandomScenariosWithKnownFailuresPass` is expected to fail with the others.
