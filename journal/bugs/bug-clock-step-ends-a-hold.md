# A forward step of the wall clock could end a page's hold

**Found by** a developer (a model): `clock_steps.test.ts` failed in two of five runs on a contended host, with "Connection lost while talking".

**Cause.** A ping that left before a step of an hour, and whose pong arrived after it, counted as a round trip of an hour. That widened the bounds of the gateway's clock by an hour's
drift, 1.4 s, and moved their reference time, which cost as much again. The lease then counted as expired instead of unknown. The page also reported a link delay of 30 minutes.

**Fix.** `ClockOffset.addSample` ignores a round trip that spans a jump, unless it is the first. The earlier bounds stay valid, and the ping that follows every jump decides.

**Test.** `lease.test.ts` now jumps by an hour instead of a minute, and fails without the fix.
