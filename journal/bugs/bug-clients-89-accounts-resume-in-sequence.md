# clients-89: a restarted SIP gateway resumed one account at a time

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** With 200 accounts, saved alarms reached the servers after up to 8.3 s, and new queued speech was not saved meanwhile.
- **Cause.** Each account takes 40 ms to connect and close. One goroutine did that for all, and the one that saves speech waited for the same mutexes.
- **Fix.** 64 accounts resume at once, and each saves its speech on its own goroutine.
- **Test.** `TestBusyAccountDelaysNoSavedStateOfAnother`, which failed before.
- **Cost.** Up to 64 handshakes at once after a start.
