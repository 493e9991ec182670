# An MCPTT caller's second emergency raised no alarm

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** After an acknowledgement, neither key 9 nor a Floor Request in the same hold opened an alarm.
- **Cause:** Every emergency during an emergency press counted as a retransmission.
- **Fix:** A key never does. A Floor Request does only while the first has had no answer, and its alarm is neither
  acknowledged nor withdrawn.
- **Test:** `TestFurtherEmergencyDuringPressRaisesAlarm`.
- **Cost:** A retransmission after a lost answer counts as a further press.
