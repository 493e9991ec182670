# A page deleted its unstored bursts beyond 100

- **Found by** an independent tester (a model).
- **Symptom.** With full stores, the first 10 of 110 bursts existed nowhere, and no notice said so.
- **Cause.** `OwnBursts` evicted the oldest burst, and the list of notices had the same limit.
- **Fix.** Only storage or Discard removes a burst. At 2,000 bursts or six hours the page refuses a press, except an emergency. A stored burst makes the failed uploads of its group due at once.
- **Test.** `transmitter.test.ts`: "the limit of unstored bursts refuses a press".
