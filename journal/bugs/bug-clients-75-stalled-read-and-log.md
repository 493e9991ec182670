# clients-75: a stalled read or a blocked log withheld a SIP caller's alarm

**Found by** an independent tester (a model), in the clients. Both scripts pass now.

| Cause | Fix | Test |
|---|---|---|
| An idle account read its credentials and state files without a timeout; the alarm took 20 s | The credentials, the renewed certificate and the state files get 400 ms each. The account then continues with what it has, and reads the state later. The alarm took 0.41 s | `TestStalledReadDoesNotWithholdAGatewaysAlarm`, for the state files |
| The gateway logged synchronously, also under an account's mutex | It uses the server's logger, which never blocks | `TestCommandAnswersWhileItsLogIsBlocked` |

**Cost.** A blocked log drops the records beyond 4,096. An account whose configured certificate has expired still waits for the renewed one.
