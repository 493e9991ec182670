# clients-61: a SIP emergency that may not pre-empt lost its queue position

- **Found by** an independent tester (a model), in the clients. The alarm also counted two presses.
- **Cause.** The proxy compared the requested priorities, not the permitted ones. It raised the alarm at the key, and its later press raised it again.
- **Fix.** A request replaces a press only if the profile's limit permits a higher priority. A deferred emergency uses `PressForAlarm`, which raises no
  further alarm while one is open. Leaving the alarm to the later press would lose it if the call ended first.
- **Test.** `TestEmergencyThatMayNotPreemptKeepsTheOpenPress`. The tester's script passes, with one press.
- **Cost.** One method in the Go client. Before the account's first profile, the limit is unknown and the press is replaced.
