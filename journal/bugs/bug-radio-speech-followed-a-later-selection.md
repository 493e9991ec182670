# A radio's speech for a closed incident went to the group that its user selected afterwards

- **Found by** an independent tester (a model), on real processes. No release has it.
- **Symptom.** A radio starts without coverage, and its saved profile names the closed incident `storm` of `north`. The user talks, and then selects `south`.
  When coverage returned, `south` heard the earlier speech. Without the selection, `north` did. The emergency key likewise sent it to the emergency group.
- **Cause.** Provisional speech moved to `Selection.Selected`, which the user changes too, not only the profile.
- **Fix.** A selection or an emergency first binds the provisional bursts to the group that their incident replaced, or else to the home group. If the profile rules that out too, they are refused with a tone.
- **Rejected.** Making them ordinary bursts at the selection loses speech that `7d72c679` delivered.
- **Test.** `TestSpeechForAClosedIncidentStaysOutOfAGroupThatTheUserSelectsLater`.
- **Cost.** None: the speech file already has `returnGroup`.
