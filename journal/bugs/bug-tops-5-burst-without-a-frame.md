# tops-5: an export omitted a burst whose talker lost coverage before its first frame

- **Found by** an independent tester (a model), on real processes. Later exports into the directory did not add it after its upload.
- **Cause.** The stores had the burst's record, but search keys only for bursts with audio.
- **Fix.** Incomplete bursts without audio have a scope of their own, and a search lists them in `unstored_recordings`. The export gives each a row without a file, and updates it like any incomplete burst.
- **Tests.** `TestLaterExportAddsTheAudioOfAnEmptyBurst`, `TestSearchFindsBurstsThatWereStoredWithoutTheirScopes`.
- **Cost.** Four keys per expired hold without frames. A talker that never returns leaves its row and a warning.
- **Not covered.** A store lists the newest 1,001 such bursts per page of a search.
