# operator-86: a running handset ignored the profiles of a replacement overlay

- **Found by** a review of the fix of fix-162, and by an independent tester (a model) of the operator's tools.
- **Symptom.** If the lost overlay had been restored or recovered, its running handsets got no new group or incident after `init --authority`, until a restore or their own restart.
- **Cause.** Profiles are ordered by generation, and a replacement overlay's ranges have generation zero.
- **Fix.** A profile has the generation of the tokens, which is at least `servers_valid_from`. That starts with protocol version 3, and only once the range has changed the handset's profile,
  so handsets still keep their groups while they wait for the restore.
- **Rejected.** Answering in the generation that the handset states. An open page compares profiles too, and its new gateway states none.
- **Test.** `TestHandsetOfARestoredOverlayGetsTheProfileOfItsReplacement` failed before. The tester's script passes.
- **Cost.** In such an overlay, each handset gets its profile once more when the upgrade ends.
