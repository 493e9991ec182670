# page-22: a holder with a limited priority lost the floor by pressing Emergency

- **Found by:** an independent tester (a model), as a lead from reading the page's code.
- **Symptom:** The alarm was raised, the microphone closed, and the next crew in the queue got the floor.
- **Cause:** The page ended its hold to request an emergency's priority, which the group then limited.
- **Fix:** The profile names the limit, and the page keeps a press that a new request could not improve.
- **Test:** `web/e2e/emergencies.test.ts`.
- **Cost:** `Membership` has `PriorityLimit`. A limit that was last set by `f440436` is not in the handset's record, so the old behavior remains for it.
