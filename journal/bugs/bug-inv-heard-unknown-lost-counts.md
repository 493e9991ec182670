# `unknown` was permanent although the handset knew its count

- **Found by:** a review of the journal (a model).
- **How it showed:** After a crash that followed a burst with an unseen end, and for a member that joined as a burst from before its membership ended. A paused handset was `frames_lost` with 0 frames.
- **Cause:** A count existed only after a server's reply, and an unlisted burst had none if it was zero. Expired frames counted as the burst's start.
- **Fix:** The count is saved when the playout ends, and sent as a lower bound if no server describes the burst. A burst with a playable frame always gets a count.
- **Test:** `TestCrashAfterABurstWithAnUnseenEndKeepsItsCount`, `TestPausedHandsetWasOffline`, seeds 17 and 906 of `TestHeardAgreesWithAModelOfTheListener`.
- **Cost:** The second write of a burst is 2.6 s earlier.
