# page-44: a listener was not told of speech that was uploaded after its incident had closed

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A listener played 61 of 121 frames, and had no missed burst 130 s after the upload. A Go handset that left a group had the same bug.
- **Cause:** Only a subscription announces an amendment.
- **Fix:** A range that awaits one polls while its group is left or refused, with backoff from 4 s to an hour.
- **Test:** `TestListenerWithoutASubscriptionLearnsOfALateUpload`.
- **Cost:** About 20 queries in the first hour for each unresolved range and listener, and then one per hour. The later the upload, the later its notice.
