# Load reports delayed the end of a mass connection

- **Found by** `TestRingOnSharedCoresRecoversFromAConnectionSurge`, which unrelated changes of timing made fail.
- **Symptom:** one to three of 1,500 handsets needed 38 s to connect. We first blamed their backoff, but the cores were still full.
- **Cause:** each server with waiting handsets told every controller so four times per second: 21,000 of the last 52,000 datagrams.
- **Fix:** unless it is busy, it reports a change at once and otherwise once per second. The slowest handset needs 35 s, and four of four seeds pass.
