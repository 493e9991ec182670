# The servers of a large ring followed a step of the wall clocks up to 8 s apart

- **Found by** reading, before any release had it.
- **Cause:** the median uses the peers' latest pings, which sparse heartbeats made 8 s old. A burst's date finds its clock period only within 2 s.
- **Fix:** a peer's step raises the ring's alert, so all pairs ping at once.
- **Test:** `TestRingTimeStepsOnAllServersWithinTheMarginOfAPeriod`, which failed before.
