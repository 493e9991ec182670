# K53: a mass connection gives presses `no_quorum`

Known from the release's audit. [An earlier fix](bug-K54-mass-reconnection.md) paced the handshakes, but only after the server had read them.

- **Cause.** 2,700 handsets sent 26,000 initiations per second into the ordinary receive queues of servers that handle 15,000 datagrams in all. The kernel dropped the presses among them.
- **Fix.** An initiation for which no user waits says so, and the kernel puts it in a queue of its own. Those of earlier releases stay in the ordinary queue, since they may precede an alarm.
- **Tests.** `TestMassConnectionToSlowProcessorsCostsOnlyNewPresses`, `TestOnlyInitiationsThatAreNotUrgentWaitInTheHandshakeQueue`.
- **Cost.** A sixth socket. A saturated server reads only four such initiations per iteration.

| Initiations read per iteration | `no_quorum` per seed | Other violations |
|---|---|---|
| Before | 245 to 287 | None |
| 16 | 47 | None |
| 4 | 0, 0, 0, 1 | None |
| 2 | 0, 0, 0, 0 | 239 listeners lost audio in one seed, which was not traced |
