# The radio discarded ordinary speech for the closed incident of its saved profile (also mumble-first-profile)

- **Found by** an independent tester (a model). `7d72c679`, which saved no profile, sent that speech to the first group.
- **Symptom.** After a start without coverage, the speech was refused with `no_such_group`. A Mumble account without any profile refused an emergency's speech.
- **Cause.** Speech was bound for good to a group that the gateway had only guessed.
- **Fix.** Such a burst is provisional, also in the speech file, until its group accepts a press. A profile that rules the group out moves all provisional bursts, in order, to the group that it selects.
  Speech in a group that the user has selected, or that a server's profile had named, never moves, because the audience differs.
- **Wrong guess.** The first profile is not final: a handset's record can still name the incident after its closure. So up to 60 refusals after a profile are repeated.
- **A race in the first version.** The test failed once in about 100 runs, without a log. By reading, a settlement that saw a newer profile before its event made the open request an ordinary one, which was then discarded
  (`TestOpenRequestStaysProvisionalUntilItsOwnerEndsIt`). That this caused the failure is not proven.
- **Tests.** `TestSpeechForTheIncidentOfASavedProfileFollowsTheServersProfile`, `TestEmergencySpeechWaitsForAnAccountsFirstProfile`.
- **Cost.** The optional field `isProvisional` in the speech file.
