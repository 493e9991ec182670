# A browser's crash lost an order's acknowledgement

- **Found by** an independent tester (a model).
- **Symptom.** After a kill 20 s after Acknowledge in a dead zone, the answer was never sent.
- **Cause.** The account was only in localStorage, which Chromium writes up to a minute late. Alarms and sign-ins each had a durable copy of their own.
- **Fix.** Every write to localStorage has a copy with a revision in IndexedDB, which the next start restores (`storage_mirror.ts`). The sign-in no longer writes its own copy.
- **Test.** `browser_crash.test.ts`: "an unsent acknowledgement of an order survives". Its first version passed on the old page, because Chromium had written localStorage in time; it now restores the entries from before the answer.
- **Cost.** One synced transaction for each change of the account, with at most one in progress. Alarms keep their second copy, which also detects a write of an outdated tab.
