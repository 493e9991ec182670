# inv-speech-crash: a gateway's crash lost up to 1 s of a queued transmission

- **Found by** a developer (a model), in the journal.
- **Cause.** Each save rewrote and synced the whole queue of up to 3 MB, so it ran once a second. The radio did not save at a grant either.
- **Fix.** Speech without a hold requests a save every 80 ms, and at its end. A save that only adds frames appends them without fsync; the file is replaced every 0.5 s. The radio saves at each grant.
- **Tests.** `TestSpeechWithoutAHoldIsReportedForSavingEveryFewFrames`, `TestFileHasTheLatestSpeechAfterRandomChanges`, `TestQueuedTransmissionIsSavedBetweenThePeriodicSaves`.
  They replace a test that asserted how fast the disk is.
- **Cost.** While a user talks without the floor: two replacements a second instead of one, and ten appends. A grant within 80 ms costs nothing new.
- **What no design removes.** A crash loses the frames that are not written yet, now about 0.1 s; a power loss takes up to 1.5 s.
  A crash between a grant and the next write repeats that speech. The alternative is to delete it before it is sent, which would lose it.
