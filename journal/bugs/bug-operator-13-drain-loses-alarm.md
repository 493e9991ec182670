# operator-13: a drain ended while no other server had its alarm on disk

- **Found by** an independent tester (a model) of the operator's tools, with the alarm stores of all remaining servers failed.
- **Cause.** The drain did not check alarms, and the mesh confirms only that an alarm has arrived in memory.
- **Fix.** A leaving server has an active one commit each of its alarms, and each later change that it makes. A leaving server refuses such commits.
- **Test.** `TestDrainWaitsUntilAnotherServerHasStoredItsAlarms`.
- **Cost.** One commit per 256 alarms.
