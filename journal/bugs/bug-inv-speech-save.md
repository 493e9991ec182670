# inv-speech-save: a save omitted the speech of a failed SIP handset's calls

- **Found by** a developer (a model), in the journal.
- **Symptom.** By reading, a crash in that second lost it.
- **Cause.** The listing went through the connection.
- **Fix.** The account lists its bridges. Each grant, and the end of a queued Mumble transmission, saves at once, which narrows inv-speech-crash.
- **Tests.** `TestSpeechOfACallIsListedAfterItsHandsetHasFailed`.
- **Cost.** More writes.
- **Second half.** If only the burst file could not be written, the speech file dropped granted speech all the same. `FlushBursts` now reports the failure, and the speech file then keeps the unsent rest of the hold
  (`TestSpeechFileKeepsGrantedSpeechWhileTheBurstFileIsUnwritable`). A crash can then repeat up to 1 s.
