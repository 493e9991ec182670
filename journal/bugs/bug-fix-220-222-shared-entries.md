# fix-220 to fix-222: a shared entry of the revocation list left a new crew's record without its demotion

- **Found by** an independent tester (a model) of the fix of [fix-183](bug-fix-183-long-revocation-list.md), `9ae6403b`. All three were its regressions.
- **Shown.** After `init --authority`, a name was created as crew. Its earlier certificate became operator again once its range was lost and restored (fix-220).
  A restore voided its valid acknowledgement (fix-221), and a promotion validated a void one (fix-222).
- **Cause.** The repair of a range and the dating of a demotion read only a handset's own entry.
- **Fix.** That commit is undone, so fix-183 and fix-185 are open again.
- **Test.** `TestPromotionOfANewCrewValidatesNoEarlierAcknowledgement` fails at that commit. fix-220 and fix-221 have only the tester's scripts.
