# Commands did not find an incident under a substitute name

- **Found by** an independent tester (a model) (operator-212, limits-8).
- **Symptom.** `member`, `group`, `recording get`, `heard` and `audit` missed `storm~2`, and a later group `storm` hid it from `incident close`. A name of 127 bytes had no substitute.
- **Cause.** Only the incident routes and searches resolved substitutes, and a substitute above 128 bytes was omitted.
- **Fix.** The commands repeat a request that finds nothing with the substitute; `audit` merges them. A long name is cut and gets a digest.
- **Tests.** `TestCommandsFindAnIncidentUnderASubstituteName`, `TestLongestNamesHaveSubstitutesOfTheirOwn`.
- **Cost.** `audit --target` sends 16 queries. The HTTP API of groups still takes exact names.
