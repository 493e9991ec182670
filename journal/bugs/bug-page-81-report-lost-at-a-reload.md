# page-81: a reload lost the report of a heard burst

- **Found by** an independent tester (a model), in the page.
- **Symptom.** The link went silent just after a burst that had played whole. After a reload, `recording heard` stayed `unknown`.
- **Cause.** The page closed the token when it wrote the report to the socket. The report's repetition was only in memory.
- **Fix.** The report is saved with the closed token for its 30 s of repetition, as that of a replay is.
- **Test.** `web/e2e/missed_bursts.test.ts`, which failed before.
- **Cost.** The account has the optional field `unreportedPlayouts`. A reload repeats the reports of the last 30 s.
- **Rejected by reading.** Saving the reports of missed bursts too. Their repetition makes a gateway name the burst again, which would list a dismissed one as missed.
