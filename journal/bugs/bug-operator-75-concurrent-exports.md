# operator-75: concurrent exports wrote half of the index

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two exports into one directory both succeeded with only one's rows, or one called the manifest damaged.
- **Cause.** Nothing locked the directory, and each export wrote the tables from the items that it had read at its start.
- **Fix.** An export holds `flock` on the manifest, and another waits for it. The check for a foreign directory lists it before it looks for the manifest.
- **Tests.** `TestConcurrentExportsKeepEveryRow` and `TestExportWaitsForAnotherUntilItsContextEnds`. The tester's script has 40 of 40 complete pairs.
- **Cost.** Exports into one directory run in sequence. A file system without locks behaves as before.
