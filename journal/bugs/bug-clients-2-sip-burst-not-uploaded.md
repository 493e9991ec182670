# A SIP caller's burst was not uploaded after a hang-up in an outage

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** The recording kept about 50 of 150 frames until the account called again.
- **Cause:** The gateway kept an account's handset only for calls and alarms.
- **Fix:** It also keeps it for unconfirmed bursts, restored ones included. It checks once per second, because an empty burst
  ends without an event.
- **Test:** `TestBurstIsUploadedAfterCallerHungUpInOutage`.
- **Cost:** A handset stays connected up to 1 s longer than needed. `Handset.HasUnconfirmedBursts` is new.
