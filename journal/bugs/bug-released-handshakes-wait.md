# Alarms of released handsets waited in the slow queue of handshakes

- **Found by** a review of the fix of [K54](bug-K54-mass-reconnection.md), of which it is a regression.
- **Cause.** Only protocol version 3 can mark a handshake as urgent. Those of `f440436`'s handsets, consoles and servers all counted as ordinary, at as few as 25 per second.
- **Fix.** They have their own queue, between the urgent and the ordinary one, with the release's limit of 1,000 per second.
- **Rejected.** Adding them to the urgent queue, where thousands would precede an upgraded handset's alarm.
- **Tests.** `TestHandshakeOfAVersionWithoutUrgencyOvertakesTheQueue`, which failed before, and `TestUrgentHandshakeOvertakesThoseOfAVersionWithoutUrgency`.
- **Cost.** Released handsets can fill a server's link after a restart, as they did in that release. Only upgraded handsets get the gain of K54.

2,400 handsets of `f440436`, three server processes with links of 6,000 packets/s, all killed for 5 s; one run each on a loaded host:

| Servers | Alarms that reached no console, or not all, by the end of the run | Press to console, p50 and maximum |
|---|---|---|
| `f440436` | 0 of 42 | 2.3 s, 16.2 s |
| Before the fix | 32 of 42 | |
| After it | 0 of 42 | 1.3 s, 17.4 s |
