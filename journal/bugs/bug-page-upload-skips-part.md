# A stray outcome made the page skip the last part of an upload

- **Found by:** an independent tester (a model), by reading the fixes of the page. It was reproduced in a unit test only.
- **Symptom:** After an interruption, the page's upload of a burst of 9,100 frames ended at frame 100.
- **Cause:** Any `incomplete` event counted as the confirmation of the part being uploaded, also that of the live frames or of another gateway.
- **Fix:** Only an outcome from the upload's gateway counts, after it has confirmed the part's last fragment.
- **Test:** `transmitter.test.ts`, "does not confirm the last part of an upload".
- **Cost:** None. Outcomes carry no upload ID, so one that the gateway emits just as it receives the whole part still counts; the gateway then has that part.
