# K9: a crash lost acknowledged reports of live audio

- **Found by** the project's own documents; reproduced in the simulator.
- **Cause.** A server acknowledges "played live" in the reply to a refresh, up to 4 s before it is stored.
- **Fix.** The handset keeps those receipts until it has heard the same run of that server 5 s later, and otherwise sends them again.
- **Tried.** Acknowledging only after the write needs a datagram of its own, and exceeded the datagram budget of `internal/testing/budget`.
- **Test.** `TestReportOfLiveAudioSurvivesTheCrashOfItsServer`.
