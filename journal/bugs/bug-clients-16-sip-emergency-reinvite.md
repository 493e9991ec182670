# A re-INVITE with emergency priority raised no alarm

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** It got 200 and nothing else.
- **Cause:** Only the first INVITE was examined.
- **Fix:** Each re-INVITE with the header raises an alarm before its CSeq and SDP are checked.
- **Test:** `TestEmergencyReinviteRaisesAlarm`.
- **Cost:** A session refresh that repeats the header counts as a further press.
