# The API ignored a misspelled filter, and two documented commands failed

- **Found by** an independent tester (a model) (usage-10, usage-11).
- **Symptom.** `?tags=` listed all handsets. The `curl` example lacked the CA, and the default URL of a loopback address was misstated.
- **Cause.** Only the recordings checked their parameters.
- **Fix.** One table has the parameters of each list. The two documents are corrected.
- **Tests.** `TestListsRefuseAMisspelledFilter`.
- **Cost.** A later release that adds a parameter to a list must expect status 400 from this one.
