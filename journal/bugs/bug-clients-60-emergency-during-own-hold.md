# clients-60: a SIP emergency during the caller's own hold kept its priority

- **Found by** an independent tester (a model), in the clients. A scanning listener played 0 of the 150 frames after key `9`.
- **Cause.** The proxy answered every request of a holder with the present grant.
- **Fix.** An emergency that the membership permits releases the hold and presses again. The caller's microphone was live, so its audio between the two
  holds is queued for the second. If that is refused or not granted within 10 s, the caller hears the tone for speech that is not stored.
- **Test.** `TestEmergencyReplacesOwnHoldAndKeepsItsAudio`. In the tester's script the listener plays 147 frames, and the two recordings are complete.
- **Cost.** The emergency is a new burst, and starts after the wait between two holds and any backlog of the first.
