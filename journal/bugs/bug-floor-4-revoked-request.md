# The queued request of a revoked handset had no outcome

- **Found by** an independent tester (a model), on real processes.
- **Cause.** A queued press has no deadline, and no server answers a revoked certificate.
- **Fix.** The rejection of the certificate, as revoked or expired, refuses each queued press with `revoked`.
- **Test.** `TestQueuedRequestOfARevokedHandsetIsRefused`.
