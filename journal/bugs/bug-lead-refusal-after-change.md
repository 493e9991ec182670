# A 4xx status followed an applied change

- **Found by** an independent tester (a model), as a lead from reading the code.
- **Symptom:** `incident open --wait` answered 404 if the incident was closed during the wait, although it had opened it.
  `mutual-aid end` could return the 4xx of one deletion after others.
- **Fix:** the first succeeds with `is_closed`. The second checks the caller's own handset first, and reports any later failure as 503.
- **Test:** `TestIncidentThatClosesDuringTheWaitIsNoRefusal` failed on the old code. `mutual-aid end` has no test of this.
- **Rejected:** 503 for the incident, after which the client would repeat the request and open it again.
