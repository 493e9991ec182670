# seeds-6, seeds-7: failing random scenarios (open)

Found by the simulator. No fix was tried. `TestRandomScenariosWithKnownFailuresPass` is expected to fail.

## seeds-6: a drain waits for a server that has left

- **Symptom.** Seeds 1207370, 1217122, 1217514 and 1218241 at `eda8ba3`: 4 of 20,000, against none of 38,000 at `37183fc`.
- **Cause,** from the logs of the first three. Since the fix of fix-71, a store that has rebooted awaits its possible partners, and its drain waits for them.
  One of them has finished its own drain and stopped, but its peers do not have that departure: it was disconnected at that moment, or they lost power.
  The fix stays, because fix-71 denied stored bursts.
- **Suggested fix.** Call a drain finished only when a peer has stored the departure.

## seeds-7: gaps in the audio

Not traced. At `eda8ba3`, seeds 1202987, 1213598 and 1214514 have gaps of 350 to 430 ms in a planned change, which may be K75.
In 1100144 a listener loses 1.14 s when its server crashes 0.46 s after a partition that held both.

These failed at `37183fc` and now pass with another execution, which proves nothing:

| Seeds | Violation |
|---|---|
| 1100284, 1108504, 1130277, 1135944 | Frames after 401 to 427 ms |
| 1101558, 1124888 | Planned gaps of 237 and 314 ms |
| 1111354 | An alarm after 1.15 s, with two of three servers wiped |
| 1120354 | `no_quorum` while two of five servers are cut off during handoffs |
| 1127453 | `overloaded` 7 s after a degraded link has recovered |
