# clients-86: a crash of the SIP gateway lost the backlog of a hold

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** The gateway was killed 2 s after an emergency's grant. 293 of 450 frames that had been in its speech file were never played or recorded.
- **Cause.** The grant empties that file, and the burst store got a frame only when it was sent. The backlog of a stall had the same gap.
- **Fix.** A hold with a backlog above 0.5 s is saved at once, with that backlog. The format is unchanged.
- **Tests.** `TestBacklogIsSavedWithItsBurst`, which failed before, and `TestRestoredBurstIncludesTheBacklogOfItsHold`. The tester's script misses no frame.
- **Cost.** Such a burst is written every 500 ms while it grows. After the crash its rest is recorded, not played.
- **Repetition.** For up to 1 s after the grant, both the speech file and the burst store have the speech. With real processes and a SIGKILL 50 ms after the first frame,
  all 447 frames were recorded in the interrupted burst and again in a new one, and listeners heard 11 of them twice. That stays, and is documented:
  emptying the speech file first would lose the speech in a crash between the two writes.
