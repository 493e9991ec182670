# A slow gateway disk lost emergency speech and blocked further alarms

- **Found by:** An independent tester (a model), in the clients.
- **Symptom:** With an fsync of 1 s, key 9 cost the talker 84 of 300 frames. With 60 s, `*9north` was not answered and the
  account's next emergency raised no alarm.
- **Cause:** The gateway waited for the alarm's write while it held the mutex of the call's audio and that of the account.
- **Fix:** The gateway's handset defers that write (`Config.DefersAlarmWrites`). Only the SIP response waits for it, for at
  most 500 ms and without those mutexes. An idle handset is not closed during a write, since `Close` would wait under the
  account's mutex.
- **Test:** `TestStalledDiskDelaysNoAlarmOrSpeech`. It failed with `DefersAlarmWrites` off, which is the old behavior.
- **Cost:** If the disk takes over 500 ms, no server answers and the gateway crashes, an answered emergency can be lost. The
  caller hears "not sent" meanwhile.
