# seeds-6, seeds-7: failing random scenarios (open)

Found by the simulator. No fix was tried. `TestRandomScenariosWithKnownFailuresPass` is expected to fail.

seeds-6 is [fixed](bug-seeds-6-lost-departure.md).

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
