# core-71: a burst whose end was lost muted the scanned groups for 3 s

- **Found by** an independent tester (a model), in the core. After an outage of 0.6 s at a release, a scanning handset lost 1.9 s of another group's burst.
- **Cause.** Scan muted the other groups until `EventBurstEnded`, which follows a lost end or a talker's crash only after 3 s.
- **Fix.** A burst mutes others only for 500 ms after its latest frame. Pages get the same through their gateway.
- **Test.** `TestBurstWhoseEndIsLostMutesOtherGroupsOnlyBriefly`. The tester's script now plays 200 of 200 frames with each trigger.
- **Cost.** A group of lower priority is audible during a longer pause of a burst.
- **Regression,** found by an independent tester (a model) of the media. After the listener's own outage of 0.7 s, ordinary frames played inside an emergency burst.
  A silence of all bursts now does not count. `TestEmergencyStillMutesOtherGroupsAfterAnOutageOfTheListener` failed before.
- **Rejected, not built.** Repeating the end for longer, which would not cover a talker that has crashed.
