# page-1: speech from a dead zone was discarded, and the cut recording was complete

- **Found by:** an independent tester (a model), who tested the browser handset.
- **Symptom:** A page talked without coverage, and something else ended its hold. Its upload got `upload_refused`, and it deleted its copy.
- **Cause:** The gateway's handset outlived the page's link, and stated its own frame count as final.
- **Fix:** Only the user's release or upload ends a resumed burst. A release does not do so while the gateway has frames that its handset never took. Two more losses of the same kind: the page deleted its copy after `disk_full`, and never uploaded more than the last three minutes. It now repeats failed uploads, and sends a long burst in parts.
- **Test:** `TestGatewayHandsetFollowsItsUser`; `web/e2e/dead_zones.test.ts`, in which the released code stored 16 of 43 frames; `transmitter.test.ts`.
- **Cost:** If a hold ends before the page's release reaches the gateway, as when an incident closes, the recording is complete only after the page's upload, 3 s later.
- **Failed attempts:** Letting an upload extend a complete burst was considered. Listeners and stores rely on such a burst never changing.
