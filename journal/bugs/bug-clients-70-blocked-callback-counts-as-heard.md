# clients-70: `heard` said `live` for frames that a blocked callback never got

- **Found by** an independent tester (a model), in the clients. `OnEvent` blocked for 5 s, and `OnFrame` got 0 of 50 frames.
- **Cause.** A frame counts as played when it is queued, and is corrected when it is dequeued late. The receipt left 2 s after the burst, before that.
- **Fix.** The receipt for a live burst waits while callbacks from before the burst's end are queued.
- **Test.** `TestBurstBehindABlockedCallbackIsNotReportedAsHeard`, which failed before. The tester's script passes.
- **Cost.** The burst has no report while the callback blocks. An application's own `ReportUnheard` must still come within 2 s.
