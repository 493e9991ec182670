# clients-87: after a hang-up, only 0.64 s of a SIP caller's backlog was played

- **Found by** an independent tester (a model), in the clients.
- **Symptom.** Listeners heard 32 of 123 frames of an emergency. The group had no recording, so the others were lost.
- **Cause.** An ended call waited only for the grant, and then passed its backlog to the recording.
- **Fix.** It keeps its hold in the background until the backlog is sent, as after `#`. That covers the backlog of a stall too.
  [clients-40](bug-clients-40-sip-backlog-discarded.md) had rejected this because it delayed the account's next call, which now replaces the ended one at once.
- **Test.** `TestBacklogIsSentLiveAfterTheEndOfItsCall`, which failed before. The tester's script misses no frame.
- **Changed test.** `TestSpeechAfterAHoldersEmergencyOutlastsAReleaseAndAnOutage` required that a call ends at the grant. It now requires that after the speech is sent.
- **Cost.** A hold can outlast its call by two thirds of the backlog. If a new call or a pre-emption ends it first, the rest is only recorded.
