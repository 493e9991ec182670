# A SIP call followed and withdrew the alarms of the account's other calls

- **Found by:** An independent tester (a model), in the clients. They are clients-30, clients-31 and clients-34.
- **Symptom:** A caller in north heard "acknowledged" for the alarm of south, and key 0 in south withdrew both. After an
  acknowledgement and a redial, key 0 had no effect and no tone.
- **Cause:** Tones and key 0 applied to the whole handset, and an idle handset was closed with its acknowledged alarms.
- **Fix:** A call hears and withdraws only the alarms of its group. The account remembers each group's acknowledged alarm for
  an hour. Key 0 without an alarm plays the refusal tone.
- **Test:** `TestCallerHearsNoStateOfAnotherGroupsAlarm`, `TestWithdrawalAffectsOnlyTheGroupOfItsCall`,
  `TestAcknowledgedAlarmIsWithdrawnInALaterCall`.
- **Cost:** An alarm from `*9` alone is withdrawn only in a call to `*9`. After a restart of the gateway, key 0 for an
  acknowledged alarm is refused.
- **Follow-up:** Another tester (a model) read that such a late withdrawal was not saved for a restart. It is now:
  `TestWithdrawalOfAnEarlierRunsAlarmIsSaved`.
