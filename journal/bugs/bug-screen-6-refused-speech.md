# Speech that the servers refused could only be discarded (also the page's part of inv-message)

- **Found by** an independent tester (a model).
- **Symptom.** After an incident had closed. A refused burst was deleted at once.
- **Cause.** No way to play the copy existed. A refusal was not saved, so a reload sent the message again, to whichever group had the name then.
- **Fix.** A refused message or burst stays with its refusal, and its notice has Play. As on a Go handset, a message names its incident's opening, replaces a refused ticket, and goes to the user's own group once its fallback group has ended. It is uploaded only after its ticket is saved.
- **Test.** `kept_speech.test.ts`, `voice_messages.test.ts`, and `transmitter.test.ts`: "the device keeps ... copies".
