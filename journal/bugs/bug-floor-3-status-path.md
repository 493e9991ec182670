# A floor status took only a path on which the handset did not receive

- **Found by** an independent tester (a model), on real processes.
- **Cause.** A follower that had a session for the request did not pass the status on to the proxy.
- **Fix.** It takes both paths. A detour usually makes that needless.
- **Test.** `TestStatusReachesAHandsetThatReceivesOnlyFromAServerWithoutALinkToTheController`.
