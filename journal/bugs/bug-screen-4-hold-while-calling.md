# A hold during "Calling…" sent nothing

- **Found by** an independent tester (a model).
- **Symptom.** 3.5 s of speech for an offline crew were neither sent nor recorded.
- **Cause.** The press was dropped, although its button stayed down.
- **Fix.** It waits with "Keep holding", and starts in the call. A release or a failure before that plays the refusal tone.
- **Test.** `audiences.test.ts`: "a hold that began while a call was being started".
