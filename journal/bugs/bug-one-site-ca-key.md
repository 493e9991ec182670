# Enrollment stopped after an overlay had shrunk to one site

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Shown.** After `recover --lost` and `remove-server` of two of three sites, the survivor refused enrollments from its next restart on.
- **Cause.** One site has one share of the CA key. Nothing said so while the key was still in memory, and no document had a remedy.
- **Fix.** `remove-server` and `status` name the state and the remedies. On real processes, each of `enroll-server`, `replace-server` and a copy of the
  whole key restored enrollment and renewal within 8 s, after the restart.
- **Rejected.** The survivor could write the key to its disk itself, but that breaks the promise that no server's disk holds it.
- **Test.** `TestRemovalOfTheLastOtherSiteNamesARemedyForTheCAKey`.
- **Cost.** `remove-server` reads the status once more.
