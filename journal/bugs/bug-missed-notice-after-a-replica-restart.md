# No notice of a burst that a listener missed before it left the group
- **Found by** seed 29 of `TestAnswersAgreeWithThePlayoutUnderFaults`, which now always runs.
- **Cause:** after leaving, a handset asks for the last burst that is older than its departure. The replicas had restarted, and gave a burst of 14 s an age of 53 ms.
- **Fix:** `findOlderToken` takes the higher of two lower bounds: that age, and the least age of the burst's date.
