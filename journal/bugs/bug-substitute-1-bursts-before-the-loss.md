# substitute-1: after a substitute group, restored members cannot fetch the bursts from before the loss

- **Found by** an independent tester (a model) of the fixes of restores, as a lead. Shown in the simulator only.
- **Cause.** A member's entitlement to an open group is one interval of versions. `excludeAbsences` moves its start behind the substitute's versions at which it was no member.
- **Untried.** An interval with a gap. It needs a stored mark that tells this absence from a removal, and a new field in the answer. A mistake there would give access to the substitute's bursts.
- **Fix.** A lost range accepts no group before its restore. The case of two restores remains as substitute-2; see [lost-ranges](../lost-ranges.md).
