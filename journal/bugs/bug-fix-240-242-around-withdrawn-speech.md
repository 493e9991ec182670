# fix-240 to fix-242: further cases of withdrawn SIP speech

An independent tester (a model) found these in the fix of [fix-230](bug-fix-230-231-emergency-behind-withdrawn-speech.md). Its scripts pass on the commit before.

- **fix-241, fixed.** An emergency that was repeated in an outage, after a withdrawal, was denied, and its speech was lost. Postponing the withdrawn speech had ended
  the queueing. The queueing now continues with an empty queue. Test: `TestRepeatedEmergencyInAnOutageQueuesItsOwnSpeech`.
- **fix-240.** An emergency waited 6.4 s for its grant, because a request does not interrupt a hold that drains. Test: `TestEmergencyRequestEndsTheHoldOfWithdrawnSpeech`.
- **fix-242.** A redial keeps only the backlog of an emergency hold, so 429 of 477 withdrawn frames were lost without a recording.
  Test: `TestRedialKeepsTheRestOfWithdrawnSpeech`.

[One queue of bursts](../floor-proxy.md) fixed both. The fix of fix-230 stays: before it, the caller was told that the emergency was live while the withdrawn speech played, and could lose all of it.
