# A second profile could make a radio discard speech for a closed incident

- **Found by** repeated runs under load of `TestSpeechForTheIncidentOfASavedProfileFollowsTheServersProfile`, in 2 of about 70 cases with a closed incident.
- **Symptom.** A server's first profile still had the incident, and the second followed within 4 to 32 ms. One burst was discarded as `no_such_group` instead of moving.
- **Causes**, from the two logs and by reading; neither was forced. The handset applies a profile on its own loop, between any two calls.
  - `settleProvisionalSpeech` read the selection before the profile. The old selection with the new profile names no group, which makes the burst an ordinary one.
  - `requestFloor` compared the transmission's group with a selection that it read after `BeginTransmission`, and so did not mark the request as provisional.
- **Fix.** The profile is read first, and the selection from before the transmission counts too.
- **Test.** That test, which shows the races only by chance. The rate is too low for the runs since then to prove the fix. No test forces the interleaving.
