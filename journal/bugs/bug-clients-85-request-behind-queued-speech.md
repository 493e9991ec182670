# clients-85: a SIP request behind queued speech was released at its grant

- **Found by** an independent tester (a model), in the clients, and at the same time by a test of [sip-5](bug-sip-5-withdrawn-speech-preempts.md).
  It is a regression of [fix-153](bug-fix-153-priority-of-queued-speech.md).
- **Symptom.** After `9`, `#` and `*` before the emergency's grant, the caller got neither a grant nor a refusal.
- **Cause.** The release of the emergency was also applied to the next grant.
- **Fix.** It applies only to a grant that takes queued speech.
- **Test.** `TestRequestBehindQueuedSpeechGetsItsOwnHold`, which failed before.
- **Cost.** None.
