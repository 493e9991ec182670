# Commands did not find a substitute while the outage lasted

- **Found by** an independent tester (a model).
- **Symptom.** `group revoke-holder storm` said that the hold would end with its lease, while it continued in `storm~2`. `group show`, `member` and `recording` did not mention the incident.
- **Cause.** Only status 404 led to the substitute. A range without a majority gives 503, or a group's status without a controller.
- **Fix.** Reads, acknowledgements and `revoke-holder` also use the substitute then, and say so. `member add`, `member remove` and `group set` fail and name it.
- **Rejected.** Applying those changes to the substitute: the range may have a standing group of that name, from which status 0 would claim a removal.
- **Test.** `TestCommandsFindASubstituteWhileTheRangeOfItsNameHasNoMajority`.
- **Cost.** One list of the incidents after each such answer. The command first waits for the name's range, which took 5 to 10 s.
