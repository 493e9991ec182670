# fix-190: a SIP console's high-priority request waited behind normal requests

- **Found by** an independent tester (a model), in the recent fixes. It is a regression of sip-5.
- **Symptom.** After a withdrawn emergency, an imminent peril request got position 4 with priority 128, and its grant after 29.7 s.
- **Cause.** Every ordinary request followed the press of the queued speech, which had become a normal one.
- **Fix.** A request above that press's priority replaces it. The speech stays saved, and is requested again when the caller's press has ended.
- **Tests.** `TestHighPriorityRequestOvertakesWithdrawnSpeech`, which failed before, and `TestOvertakenSpeechOutlastsItsCall`. The tester's script gets position 1, and the grant after 3.4 s.
- **Cost.** The withdrawn speech follows the later burst, from the end of the queue.
- **Rejected by reading.** Raising the priority of the speech's press: a normal request would be granted between that hold and the caller's.
  Sending the speech in the caller's hold: the upload could exceed the maximum burst.
