# An export kept outdated answers, and failed on bursts that it had saved

- **Found by** an independent tester (a model) (tools-3, tools-9, usage-4).
- **Symptom.** Later acknowledgements never reached `heard.csv`. The hourly job failed when a saved burst expired between its search and its fetch. Bursts that expired unsaved left no trace.
- **Cause.** Answers counted as final once all had heard the burst, every 404 was a failure, and the search's expiry was ignored.
- **Fix.** No answer is final, and an expiry changes nothing that is saved. The manifest stores the periods that it has, so only an unsaved expiry causes a warning. See [the design](../export-completeness.md).
- **Tests.** `TestRandomExportsAgreeWithTheModel`, `TestPeriodicExportIsSilentAboutTheExpiryOfSavedBursts`.
- **Cost.** One request per selected burst in each export, also for those that all have heard.
