# A private call had three clocks

Covers design-1, design-2 = dispatch-20, design-3, design-9 and dispatch-13.

- **Found by** a reviewer and an independent tester (models).
- **Symptoms.** A restart reopened every call, also against the policy, and its new recording then expired early. A stored burst of a call that had
  expired was denied. An expiry in the batch of a release ended the server. The next holder of a name could fetch what the peer said just after the deletion.
- **Cause.** A call's press window ran from the replica's latest apply, its expiry from its stored request, and a store's index entry from the store's start.
- **Fix.** The stored time of the request bounds the press window on a replica that applied it late. Every burst of a call is published to the index. The leader reads the retention before it
  expires calls, and a restore or a recovery counts as a request. The controller accepts a removed floor. A call's bursts from the ten minutes after a deletion
  belong to the next holder only if they follow its certificate.
- **Tests.** `call_expiry_test.go`, `TestNewHolderOfANameHasNoAccessToTheCallsOfTheDeletedOne`. A missed raise of the retention has no test.
- **Cost.** One index command for each store of a call's burst.
- **A failed attempt.** Using the stored time on every replica refused fresh calls while most clocks were an hour wrong (seeds 500000012 and 500000078).
- **Rejected.** Deleting the replica's own time: after a step back of the clocks, a call would stay open for the length of the step.
