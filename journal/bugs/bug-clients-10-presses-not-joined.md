# Further presses did not join the group's open alarm

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** 70 emergency calls gave 64 alarms, and the rest reached no server. Presses in north, south and north gave
  three alarms.
- **Cause:** Only the newest alarm was considered, and the gateway replaced its handset for each call.
- **Fix:** All open alarms of the run are searched, and the gateway keeps its handset. An alarm saved by an earlier run still
  takes no press, because the file may be an old copy.
- **Test:** `TestPressJoinsTheOpenAlarmOfItsGroup`, `TestUnsavedAlarmOutlastsFurtherCalls`.
- **Cost:** None known.
