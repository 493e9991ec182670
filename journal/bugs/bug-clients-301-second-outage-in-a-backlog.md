# clients-301: private Mumble speech became public after a second outage

- **Found by** an independent tester (a model). The link dropped for 1.5 s within a dead zone's backlog, and 214 of 300 private frames played in the talk group.
- **Cause.** One second of silence counted as the end of the backlog, so the gateway forgot the call's timeout.
- **Fix.** A move is forgotten after speech in real time, or after two series of messages without voice.
- **Test.** `TestOutagesWithinABacklogSettleNoMove`.
- **Cost.** The first transmission is held for 150 ms during up to three of the app's pings after a move, instead of two.
