# seeds-9: a listener did not subscribe to a restarted replica

- **Found by** a random scenario (seed 1501084), as a gap of 449 ms; see [the first entry](bug-seeds-9-10-open-seeds.md).
- **Cause.** Among routes of one version, a listener took only that of its primary. A primary that could not reach the restarted replica still regarded it as stopping, and omitted it.
- **Fix.** Each replica decides on its own place. A subscriber adds any replica that a parent names, and keeps it until that replica omits itself or stops answering, or a newer route arrives.
  The route in force does not change, so two parents that disagree cause no oscillation. Fan-out servers already had this rule.
- **Test.** `TestListenerWhosePrimaryMissedARestartHearsTheRestartedReplica`, formerly expected to fail.
- **Cost.** One more Subscribe to a stopping replica, if another one reports the stop first.
