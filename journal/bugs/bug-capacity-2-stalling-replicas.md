# capacity-2: one full replica refused presses after short stalls of the others

- **Found by** an independent tester (a model): 4 of 1,029 presses got `overloaded` beside one limited link.
- **Cause.** A talker offered the controller only the replicas that it ranked best, and one stall of 30 ms lowered the rank of a replica for up to 40 s.
- **Fix.** The talker also lists the replicas that it avoids only for their stalls, in `FloorRequest.stalling_replicas`. The controller takes one of those if no other has room,
  and names it in the grant. The talker then tolerates the stalls that this replica had reported, and leaves it for longer ones.
- **Test.** `TestSingleLimitedLinkRefusesNoPressAfterStallsOfTheOtherServers`, formerly expected to fail.
- **Cost.** Up to 10 bytes per request. With a handset or a controller of protocol 4, the old behavior remains.
