# media-4: a talker whose hold a restore has ended goes unheard for over 1 s

- **Found by** the simulator, in seed 312983.
- **Cause.** The servers dropped its frames silently. It learned of the restore from its next renewal, up to 0.7 s later, so a little loss exceeded 1 s.
- **Fix.** A server that gets a frame of an earlier generation sends `RouteChanged`, unless that talker's route has the present one. The new epoch makes
  the talker renew at once. The messages are those of `f440436`, and only the controller ends the hold.
- **Failed attempt.** The generation of the range's descriptor sufficed only for small groups. Fan-out servers got it 0.6 to 0.8 s late, so they use their upstream route's.
- **Test.** `TestRestoreThatEndsAHoldCostsAtMostOneSecond`. Its first version could never pass: it did not record the restore, so the checker allowed no loss
  and no end of the hold. It now records it as the random scenarios do, and also has a large group. Without the fix it loses 1.38 and 1.30 s; with it, the small group loses 0.36 s.
- **Cost.** One refresh per talker and parent after a restore, and 8 bytes per subscription.
