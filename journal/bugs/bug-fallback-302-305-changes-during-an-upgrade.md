# fallback-302, fallback-305: profiles and restores during an upgrade

- **Found by** an independent tester (a model) of the fix of tools-5, which caused both.
- **Symptoms.** With a server of 7d72c679, `handset profile` and the import of a profile failed, and `restore` stopped halfway.
  Before the last server's upgrade, an API request with `profile_fields` erased the profile's other fields.
- **Cause.** That release refuses unknown JSON fields and has no route for a range's generation. Below cluster version 5 the list of fields was dropped, also for a partial profile.
- **Fix.** The API refuses `profile_fields` below cluster version 5. After either refusal the commands send the whole profile, and they import without a base if the route is missing.
- **Tests.** `TestClientChangesProfilesAndImportsThroughAnEarlierServer`, `TestChangeOfOneProfileFieldErasesNoOtherInAnyClusterVersion`.
- **Limit.** Until the upgrade ends, concurrent changes of a profile can undo each other, as in 7d72c679.
