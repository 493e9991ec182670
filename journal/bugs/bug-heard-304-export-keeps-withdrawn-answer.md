# heard-304: a repeated export kept an answer that the servers had withdrawn

- **Found by** an independent tester (a model), in a random run with handsets of 7d72c679.
- **Symptom:** a handset joined, played a few frames and lost coverage before it had reported the join. After its crash and return `heard` said `unknown`, but `heard.csv` kept the inferred `other_group`.
- **Cause:** an export never replaced a saved answer with `unknown`, so that an outage would remove none.
- **Fix:** it replaces an inferred answer if all stores have answered and still have a report of the handset.
- **Test:** `TestExportKeepsAnInferredAnswerUnlessTheServersWithdrawIt`.
