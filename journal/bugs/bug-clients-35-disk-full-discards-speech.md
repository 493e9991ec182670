# The Go client discarded the only copy of speech after `disk_full`

- **Found by:** An independent tester (a model), in the clients.
- **Symptom:** 0 of 100 frames were stored after the servers had space again.
- **Cause:** Every refusal but `unavailable` ended the upload.
- **Fix:** After `disk_full` or `storage_failed` the handset reports the burst once, saves it, and offers it again every 10
  s, or one burst per second if more wait. A browser gateway still ends its upload, because the page keeps and repeats its
  own copy.
- **Test:** `TestBurstIsStoredOnceTheServersHaveSpace`.
- **Cost:** `EventBurstStored` can follow `EventBurstNotStored`. A SIP account stays connected while it has such a burst.
