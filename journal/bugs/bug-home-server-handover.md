# SIGTERM did not hand over the handsets with `UseHomeServer`

- **Found by:** A lead of an independent tester (a model). Shown in the simulator.
- **Symptom:** A planned restart of a home server that held no replica of the group paused its listeners for up to 117 ms,
  until a standby took over as after a crash. The other planned restarts stay within 60 ms.
- **Cause:** A home route depends on the handset's position in the ring, but was checked only when the group's layout
  changed.
- **Fix:** Each change of a member checks the routes of those subscribers, and the stop waits for them.
- **Test:** `TestRestartOfHomeServersKeepsBurst`.
- **Cost:** One route computation per such subscriber for each change of the ring.
