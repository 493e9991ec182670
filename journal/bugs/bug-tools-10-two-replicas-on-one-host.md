# tools-10: `fallback add` left two replicas on one host

- **Found by** an independent tester (a model).
- **Symptom.** The founder stayed a third voter.
- **Cause.** A range shrank below three voters only for a lost or leaving one, and the founder need not be in the placement.
- **Fix.** A pinned range also drops a healthy voter that its placement lacks.
- **Tests.** `TestFoundedFallbackGroupHasOneReplicaOnEachHost`.
