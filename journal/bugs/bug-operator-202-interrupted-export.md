# An interrupted export was not repeated

- **Found by** an independent tester (a model).
- **Symptom.** After a full disk or an outage, a later export with another filter left a gap without an error.
- **Cause.** The failure was recorded only at the end of an export.
- **Fix.** The filter is stored and synced before the first fetch, and after a failed search.
- **Tests.** `TestRandomExportsAgreeWithTheModel`.
- **Cost.** Two short lines and one more fsync per export.
