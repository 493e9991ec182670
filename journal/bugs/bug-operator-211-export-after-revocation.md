# A ZIP export outlived its caller's access

- **Found by** an independent tester (a model).
- **Symptom.** A revoked dispatcher received the whole archive.
- **Cause.** The stream was detached from its request, and never checked the role again.
- **Fix.** The role is checked each second. Its loss cancels the fetches and breaks the response.
- **Tests.** `TestStreamEndsOnlyIfItsCallerIsRevoked`.
- **Cost.** None.
