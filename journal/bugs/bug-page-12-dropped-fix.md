# page-12: an alarm kept its first, coarse location

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A GPS fix within 10 s of a network fix never reached the console. A device at rest gives no later one.
- **Cause:** The rate limit discarded a fix instead of delaying it.
- **Fix:** The latest fix is kept until it is sent, and one that is more than twice as accurate is sent at once.
- **Test:** `web/e2e/emergencies.test.ts`.
- **Cost:** A few more updates while the accuracy improves.
