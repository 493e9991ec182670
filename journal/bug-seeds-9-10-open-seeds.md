# seeds-9 and seeds-10: failing random scenarios (open)

The checker found these among the 20,000 seeds from 1,400,000 at commit `7cda3fd`. None is traced, and no fix was tried.

| ID | Seed | Violation |
|---|---|---|
| seeds-10 | 1416747 | A handset is revoked at 11.4 s. All servers are killed at 16.7 s, one of them during its drain, and return at 18.0 s. The handset then connects for 58 ms and plays audio |
| seeds-9 | 1414003† | The crash of one server costs a listener 5.44 s |
| seeds-9 | 1413000, 1400131, 1406400†, 1407883 | A site's crash, a pause of two servers, a site's isolation and a cut from one server cost 1.58, 1.44, 1.04 and 1.02 s |
| seeds-9 | 1402611† | A burst of four frames is lost without a failure |

seeds-10 may come from the simulator alone: its servers do not reload the file `revocations`, as real ones do. That is not verified.

† These pass after the fixes of fix-170, fix-171 and delete-1, which may only have changed their executions. Trace them at `7cda3fd`.

`TestRandomScenariosWithKnownFailuresPass` is expected to fail with the others.
