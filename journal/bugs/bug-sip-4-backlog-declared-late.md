# sip-4: a pre-emption just after a backlog's first frame discarded the backlog

- **Found by** `TestBacklogIsRecordedIfTheHoldEndsFirst`, which once stored 1 of 400 frames under CPU load.
- **Cause.** A tick sent its frames before it declared a new backlog, and the hold could end in between. This is inferred from the one stored frame.
- **Fix.** The backlog is declared first.
- **Test.** `TestBacklogIsDeclaredBeforeItsFirstFrameIsSent`, which failed before.
- **Cost.** One more call of the handset per tick during a backlog.
