# storm-1: listeners lose over 1 s when a second server fails

Seen once by an independent tester (a model), in a storm: a fan-out server was killed while another server had been down for 9 s.

- **Probable cause**, from reading the code, since the run has no script. Fan-out servers do not watch each other, so a primary kept naming a failed standby.
- **Fix.** `Subscribe` lists the silent parents, and the primary probes and replaces them. The second standby of K72 covers the time until then.
- **Test.** `TestFailedStandbysAreReplacedBeforeThePrimaryFails`. It also passes without the report of silent parents, so it does not show that part of the fix.
- **Reproduction.** `TestFanoutServerFailureAfterItsStandbyHasBeenDownCostsAtMostOneSecond` has 24 servers and 1,400 members, kills one fan-out server, and another 9 s later in a burst.
  At `f440436`, listeners lose 1.76 and 1.82 s with two of six choices of the first server, which the test keeps. With 300 members none failed. The test passes now.
- **That cause is doubtful.** In both failing cases the second server already knew of the first failure, and today's code passes even without the second standby and the report.
  Which other change since `f440436` cures them was not isolated.
- **Cost.** One optional field, which older servers ignore.
