# sip-7: queued SIP speech that its group refused was discarded without a log record

- **Found by** a developer (a model), by reading.
- **Symptom.** A gateway restored speech for a group that did not exist, as after the close of an incident, and discarded it silently.
- **Cause.** A final refusal of the press caused only a tone, which an ended call does not play.
- **Fix.** The gateway logs the group, the frame count and the reason. `docs/sip.md` states the discard.
- **Test.** `TestQueuedSpeechThatItsGroupRefusesIsLogged`, which failed before.
- **Limits.** The speech is still not stored: a recording needs a grant, which a closed incident does not give. Its caller was never told that it was stored, and its alarm is delivered.
