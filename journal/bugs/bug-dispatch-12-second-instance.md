# dispatch-12: a second instance sent the start of a message that the first was capturing

- **Found by** an independent tester (a model).
- **Symptom.** The recording had a quarter of the frames, and the first instance's upload was refused.
- **Cause.** Each start took every burst file for that of an earlier run.
- **Fix.** An instance locks the burst files that it has read or written until it closes. Another adopts them within a second of that. The limit of unconfirmed bursts now refuses the new one instead of the oldest.
- **Tests.** `TestVoiceMessageBelongsToItsInstanceUntilThatCloses`, `TestUploadLimitRefusesTheNewBurstAndKeepsTheOld`.
- **Cost.** One descriptor for each handset that has such a file. It needs `flock`.
