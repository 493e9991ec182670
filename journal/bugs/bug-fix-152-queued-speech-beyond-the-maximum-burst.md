# fix-152: queued SIP speech was refused if it exceeded the maximum burst plus 3 s

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** With `--max-burst=3s`, 32 of 397 frames that waited for an emergency's grant were recorded.
- **Cause.** The gateway queues 10 s, but a server accepted only 3 s from before a grant, and refused a longer upload whole.
- **Fix.** The upload of an emergency burst may be longer by `floor.MaxEmergencyBacklog`, which also bounds the gateway's queue.
- **Test.** `TestQueuedSpeechIsStoredBeyondTheMaximumBurst`, which failed before.
- **Cost.** The recording of an emergency can be 10 s longer. A server of an earlier release still refuses it.
- **Rejected by reading.** A larger `FrameLimit` in the grant, which replicas of two releases would apply differently. Truncation in the handset, which loses the rest.
