# core-301: in a large ring, established detours kept failing

- **Found by** an independent tester (a model), on 30 server processes with the link between two sites down. In two runs, 55 and 88 established detours failed within 100 s, although nothing else did; with 6 servers, none.
- **Cause.** An intermediary closed its links to the two ends once it had no other use for them. An end never dialed its intermediary, and an inbound session counts only for 1 s after its last datagram.
- **Fix.** Carrying a datagram uses and dials a leg like any other message. A probe still does neither.
- **Test.** `TestDetourOutlastsTheIdleTimeoutOfItsLegs`. On processes, no detour failed.
- **Cost.** Up to one more session per leg. An intermediary may probe a failed end for 45 s.
