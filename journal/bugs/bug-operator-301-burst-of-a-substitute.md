# `recording get` wrote the burst of another incident

- **Found by** an independent tester (a model) of the fix of operator-212, which caused it.
- **Symptom.** Token 1 of `storm` was not recorded. `recording get storm 1` wrote token 1 of `storm~2`, with status 0 and without naming it.
- **Cause.** Every status 404 led to the substitutes, but each name has tokens of its own.
- **Fix.** If the name is an existing group, or the servers know its burst with that token, the command fails and names the substitute. Otherwise it says on standard error which incident it uses.
- **Tests.** `TestUnrecordedBurstOfAClosedIncidentIsNotThatOfItsSubstitute`, `TestCommandsFindAnIncidentUnderASubstituteName`.
- **Cost.** Two more requests before a substitute is used.
- **Limit.** Once nothing is known of a closed group's burst, or while its range does not answer, only that line tells the two apart.
