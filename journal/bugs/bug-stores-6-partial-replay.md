# stores-6: `heard` said `replayed` after a replay of 10 of 120 frames

- **Found by** an independent tester (a model) of the stores.
- **Cause.** A replay's receipt had no frame count, so it also covered the frames that the talker uploaded later.
- **Fix.** The receipt states how many frames the recording had, and `heard` compares that with the burst. `Replay` and the page count them;
  `ReportReplayed` uses the handset's latest download, and `ReportReplayedFrames` takes the count.
- **Test.** `TestReplayOfAnIncompleteRecordingDoesNotCountAsReplayed`.
- **Limit.** A handset or server of `f440436` gives no count, and its replays count as whole.
