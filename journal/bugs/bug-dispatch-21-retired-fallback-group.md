# dispatch-21, design-4, design-10: the range of a drained server stayed for ever

- **Found by** a code review (a model), and an independent tester (a model).
- **Symptom.** A voice message for that server's fallback group was neither stored nor refused. Each such server left a Raft group behind.
- **Cause.** The range moved to other servers, for the recordings. They could not grant, and answered `overloaded`.
- **Fix.** Recordings no longer need the range, so it never moves, and is deleted when its server leaves or is replaced. A message or a join then gets `no_such_group`. The limit of 1,024 descriptors exempts present servers.
- **Tests.** `TestDrainedServersFallbackGroupHasNoReplicaAndRefusesMessages`. The exemption from the limit has no test.
- **Cost.** The descriptor of a retired range remains.
