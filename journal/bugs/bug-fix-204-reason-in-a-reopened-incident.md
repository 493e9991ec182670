# fix-204: `other_group` for a member without coverage, if an incident reused a name

- **Found by** an independent tester (a model) of the fixes.
- **Cause.** The `Leave` at the earlier incident's close marked every token until the next join as `other_group`.
- **Fix.** A new membership ends that interval. A burst between its profile and its join is still `other_group`, by the rule of use-4.
- **Test.** `TestMemberWithoutCoverageWasOfflineInAnIncidentThatReusesAName` failed before. The tester's script passes.
- **Cost.** That rule omits a page's gateway, where such a burst is now `offline`, as at a first membership.
