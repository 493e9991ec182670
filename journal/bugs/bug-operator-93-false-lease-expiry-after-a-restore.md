# operator-93: a restore ends holds and queued presses with `lease_expired`

- **Found by** an independent tester (a model) of the operator's tools: 9 to 45 such refusals in each run that restored during calls.
- **Cause.** A restore replaces the floor's queue. The controller answers an acknowledged request that it does not know with `lease_expired`, although the handset never lost contact.
- **Failed attempt.** A queued handset sent its request again, as a new one, at such a refusal of a later generation. In 300 random scenarios with restores and recoveries,
  the refusals with that reason fell from 732 to 44, and no rule was violated. It was not kept: holds still get the reason, the queue loses its order, and by
  reading, a repeated request that is refused as `overloaded` stays queued at the handset forever.
- **Rejected.** A new reason, or `revoked`: programs and the SIP gateway press again after `lease_expired`, and would stop doing so.
- **Fix.** The reason `restored`; see [lost-ranges](../lost-ranges.md).
