# core-75: `heard` stayed `unknown` after all stores had been full

- **Found by** an independent tester (a model) of the core.
- **Cause.** A server acknowledges "played live" before it is stored, and discarded the batch when every store refused it.
- **Fix.** A batch with an acknowledged receipt is retried until a store has it. While any batch is retried, the server acknowledges only stored receipts,
  so the handsets keep the later ones and the retried volume stays that of a few seconds.
- **Test.** `TestReportOfLiveAudioOutlastsFullStores`, which failed before.
- **Cost.** Such a server's drain waits until a store accepts the batch.
- **Limit.** If that server also restarts meanwhile, those rows are `unknown`.
