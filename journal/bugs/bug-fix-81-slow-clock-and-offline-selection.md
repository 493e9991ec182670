# fix-81: with a slow wall clock, an offline selection listed earlier bursts as missed

- **Found by:** an independent tester (a model), who tested the page. It was a regression of the fix of page-41.
- **Symptom:** With a clock that was 60 s behind, the page listed three bursts from before the selection, and `heard` said `offline` of one.
- **Cause:** The page compared the servers' dates with the device's wall clock.
- **Fix:** The page measures the time since the selection, and a list of recordings has the gateway's time.
- **Test:** `web/e2e/catch_up.test.ts`.
- **Cost:** The reply field `listedAt`. With a gateway of the previous release, the device's clock still decides. A forward step of that clock
  between the selection and the reconnection counts as elapsed time, because it cannot be told from a suspend.
