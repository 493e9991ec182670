# storm-1: listeners lose over 1 s when a second server fails

Seen once by an independent tester (a model), in a storm: a fan-out server was killed while another server had been down for 9 s.

- **Probable cause**, from reading the code, since the run has no script. Fan-out servers do not watch each other, so a primary kept naming a failed standby.
- **Fix.** `Subscribe` lists the silent parents, and the primary probes and replaces them. The second standby of K72 covers the time until then.
- **Test.** `TestFailedStandbysAreReplacedBeforeThePrimaryFails`. It also passes without the report of silent parents, so it does not show that part of the fix.
- **Cost.** One optional field, which older servers ignore.
