# tcore-5: a server with an empty disk was ready before it had the resolved alarms

- **Found by:** an independent tester (a model).
- **Symptom:** three servers got an empty disk in turn, each as soon as the previous one was ready. In 4 of 6 runs all alarms that were resolved
  over 25 h earlier, and their notes, were gone.
- **Cause:** readiness waited only for the open alarms. The history came from a pull that starts 1 s after a differing digest.
- **Fix:** the catch-up pulls the history from the same peers, one per site, and waits for the write (`CopyHistory`). A peer of protocol 4 has no such method and is skipped.
- **Test:** `TestReadyServerHasStoredTheResolvedAlarms`.
- **Cost:** one call per site at each start. With an empty disk, readiness waits for the history, at 32 KiB per round trip and 20 ms.
