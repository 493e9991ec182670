# clients-90: restored SIP speech waited for the end of a new call to its group

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** Consoles called again 1 s after the gateway's restart. 3 of 8 saved emergency bursts were sent only at the hang-up.
- **Cause.** A call took the queued speech only at its start, which can precede the read of the file.
- **Fix.** The speech stays with the account until a call without an open press takes it, which is tried at the call's start and every second.
- **Test.** `TestSpeechThatIsRestoredDuringACallIsSentInThatCall`, which failed before.
- **Cost.** None.
- **Rejected by reading.** Reading the file before the first call, which a stalled disk would then delay.
