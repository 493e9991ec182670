# A repeated rotation skipped a step

- **Found by** an independent tester (a model).
- **Symptom.** After a failed `authority rotate`, the repetition performed the next step, and handsets were locked out.
- **Cause.** The CA advanced before the files were written, and nothing recorded the progress.
- **Fix.** `rotation.yaml` records the step before the CA changes, and a repetition finishes it. A step is refused while a reachable server has a certificate from before the previous one.
- **Tests.** `TestRotationSkipsNoStep`.
- **Cost.** One more file in the overlay directory.
