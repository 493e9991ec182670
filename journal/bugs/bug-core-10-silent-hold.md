# core-10: a failure during a silent hold costs listeners 1.3 to 8 s

Found by an independent tester (a model), area core.

- **Symptom.** The holder sends nothing for over 3 s, a fan-out server fails, and the holder continues. Its listeners hear nothing until their next refresh.
- **Cause.** A listener stops requesting frames after `BurstTimeout`, and servers announced only a new token to standbys and relays' children.
  The same mistake silenced a listener of a small group that had lost the talker's replica, since hints were sent only for frames 0 to 20.
- **Fix.** The first frames after a pause of the capture (385 ms), or after `BurstTimeout`, are a burst's start: they go to every subscriber, are
  acknowledged and repeated, and cause hints.
- **Tests.** `TestFanoutServerFailureDuringSilentHoldCostsAtMostOneSecond` and `TestCutFromTalkersReplicaDuringSilentHoldCostsAtMostOneSecond`.
  After 4 s of silence the old code lost 200 and 121 of 200 frames. After 0.3, 1.4 and 2.5 s it passed.
- **Cost.** One acknowledgement per listener and one datagram per standby after each pause. No message changed.
