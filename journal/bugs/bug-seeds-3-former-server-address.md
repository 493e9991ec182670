# seeds-3: an alarm waits although a server that the handset used earlier runs

- **Found by** the simulator, in [seed 801112](bug-seeds-3-open-seeds.md). It was not shown on real processes.
- **Cause.** The session pool discarded a server's address with its session, and a search dialed only the bootstrap addresses.
- **Fix.** The pool keeps the addresses of its last 16 closed sessions. While a request needs another server and none has been heard for 0.67 s,
  it dials one of them every 0.67 s, at most three at a time.
- **Test.** `TestAlarmReachesAServerWhoseSessionWasClosed`. The alarm had not arrived after 20 s before; the test now allows 2 s.
- **Rejected, not built.** Adding them to the bootstrap addresses. Former addresses are often those of removed servers, which would then share the three
  dials, and delay a handset's return from a dead zone by up to 10 s.
- **Cost.** Up to three more dials from a handset that hears no server. The addresses do not survive a restart of the handset.
