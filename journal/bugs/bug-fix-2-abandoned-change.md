# fix-2: an interrupted change undid a later removal

- **Found by** an independent tester (a model), who tried to break the fix of [core-7](bug-core-7-late-command.md).
- **Symptom:** a large `member add` was interrupted during a partition of 4 s, repeated through another server, and followed by a
  removal. The first command arrived before its deadline of 5 s, and the member was back.
- **Cause:** the deadline assumes that a client waits for it.
- **Fix:** a command has a base: the range's revision, read before the server last saw that the client was waiting. The range
  records for two minutes which members, settings and handsets each request wrote, also without effect, and refuses a command that conflicts
  with a write since its base. Deleting a handset first writes a key in every range that conflicts with adding it to a group.
- **A disconnection that the server cannot see.** A server takes a new base only in a request's first second. Later the base is the request's
  arrival by the wall clock, and a conflict goes to the client as 503 `superseded`. The Go client repeats, which proves that it still waits.
- **Test:** `TestAbandonedChangeDoesNotUndoLaterChange`; seven of its eight cases failed on the old code, and the eighth is the control.
- **Cost:** one read per range and request, one log entry per range for a deletion of handsets, and 8 bytes per written key for two minutes.
- **First version:** the simulator's provisioning, which has no client, also read a base. That shifted the executions of the scenario
  tests, and four tests of media failed, so those depend on their seeds. Commands without an `Origin` are now only recorded.
- **Rejected:** one version per range or group, with which a stream of small changes starves a large one; the client's wall clock, which
  nobody controls; and converting the time of arrival to the leader's clock, whose error makes consecutive commands conflict.
