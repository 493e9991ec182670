# heard-301: an export succeeded with answers that changed seconds later

- **Found by** an independent tester (a model), on real processes.
- **Symptom:** an export within 15 s of a burst had status 0, and `unknown` for every listener. `heard.csv` also had no mark on an answer that may change, since `may_change` had replaced the phrase "unless a later report is missing".
- **Cause:** the export waited only for the end of a burst, and had no column for the new field.
- **Fix:** an answer says when its reports are due, and the export asks again then. The time is relative, so the caller's clock does not matter. `heard.csv` ends with `may_change`.
- **Tests:** `TestExportWaitsForTheReportsAboutARecentBurst`, `TestAnswerAboutARecentBurstSaysWhenItsReportsAreDue`.
- **Cost:** an export that includes a recent burst takes up to 15 s longer, and asks twice about that burst.
