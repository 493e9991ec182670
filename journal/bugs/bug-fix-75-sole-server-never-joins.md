# A sole server with a bootstrap address never joined after a restart

- **Found by** an independent tester (a model) of the stores' fixes.
- **Symptom.** After a one-server overlay had moved to a new host, a restart left it unready. Since the fix of core-40, `backup`, exports and `alarm list` failed too.
- **Cause.** A stored table whose other members had all left was taken for an empty disk.
- **Fix.** Only a server that has joined stores other members, so such a table proves that it is alone.
- **Test.** `TestSoleServerWhoseBootstrapServerLeftIsJoinedAfterRestart`. The tester's script passes.
- **Cost.** None.
