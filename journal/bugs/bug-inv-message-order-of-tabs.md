# Two tabs reordered a handset's voice messages

- **Found by** a review of the journal (by a model).
- **Symptom.** The tab that reconnected first sent its later message first.
- **Cause.** Each tab ordered only its own messages.
- **Fix.** A message waits up to 20 s for the token of an earlier one that another tab has saved. An emergency does not wait. Without the bound, a suspended tab would block the others.
- **Test.** `tabs.test.ts`: "the voice messages of two tabs".
