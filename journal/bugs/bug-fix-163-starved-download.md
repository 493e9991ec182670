# fix-163: a long-refused download starved behind three later unavailable ones

- **Found by** an independent tester (a model), in the clients. It is a regression of download-1.
- **Symptom.** After an outage of 85 s, a fetch took another 80 s.
- **Cause.** Slots went to the downloads with the fewest refusals, so it got none until the others had as many.
- **Fix.** A refused download moves to the end of the queue. Those without a refusal still come first.
- **Test.** `TestLongRefusedDownloadDoesNotStarveBehindLaterOnes`, which failed before.
- **Cost.** After one refusal, a download waits for one attempt of each other refused download.
