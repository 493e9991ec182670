# A lowered maximum burst applied 3 s late

- **Found by** an independent tester (a model), on real processes.
- **Cause.** The handset read the limit only from the grant.
- **Fix.** It reads each renewal's. A handset of the previous release is still stopped by the controller, 3 s late.
- **Test.** `TestHoldEndsAtAMaximumBurstThatWasLoweredMeanwhile`.
