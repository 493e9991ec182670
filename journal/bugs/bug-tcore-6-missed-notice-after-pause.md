# tcore-6: a listener that played a whole burst got `EventBurstMissed`

- **Found by:** an independent tester (a model).
- **Symptom:** the talker paused for 0.5 to 0.7 s before its last frame. In 16 of 2,862 playouts the notice said `frames_lost`, and the last frame then played.
- **Cause:** the answer that the burst is complete overtook the last batch. The listener estimated that batch's expiry as if there had been no pause.
- **Fix:** if only the end of a burst is missing, the notice follows the wait for last frames, as the receipt already did.
- **Test:** `TestAnswerThatOvertakesTheLastBatchIsNoMissedBurst`.
- **Failed attempt:** the first fix also delayed the notice of a late upload, whose hold had ended long before. It now waits only just after that end.
- **Cost:** the notice for a burst whose end is really lost comes one frame lifetime later.
