# K22, K23: a clock step hid an acknowledged alarm, and a long absence reopened one

- **Found by** the simulator (seeds 51110727 and 51114536 at `f440436`), and the project's documents.
- **Cause.** A new subscriber got the alarms acknowledged within an hour by the wall clock, which had stepped by an hour. With that limit alone raised,
  both seeds pass at that commit. After 7 days an acknowledged alarm was forgotten, so a returning server's open copy counted as new.
- **Fix.** For an hour of monotonic time after a change or a start, the backlog tolerates a day of clock error. A removed alarm leaves a tombstone, which closes any later copy.
- **Tests.** The last two of `wall_clock_test.go`.
- **Cost.** Up to 131,072 tombstones in memory and on disk. Only servers that had the alarm have its tombstone.
