# core-7 = access-7: a change that got 503 undid a later one

- **Found by** two independent testers (models), in the core and in access control.
- **Symptom:** after a partition of 5 to 10 s, a removed member was back.
- **Cause:** the transport retransmitted a fragmented request after its call had failed, and the leader knew no deadline.
- **Fix:** stores, imports, rebuilds and drains carry the caller's deadline, and the callee checks its earliest possible local time.
  A server stops sending a change whose HTTP request has ended. A client's attempts share an operation ID, so a range applies one.
- **Test:** `TestCommandIsNotAppliedAfterItsCallHasFailed` failed on the old code. It covers only the deadline of a store.
- **Cost:** one field per write. A drain of an unreachable server fails after 2 s instead of at the failure verdict.
- **Rejected:** withdrawing the fragments, which misses a paused leader and a delayed datagram.
- **The tester's script** cuts one link and requires the first change to fail. Writes now go around such a link, so it stops with a harness
  error. That is correct behavior: the change gets 200 after 1 s, and the later removal stays.
- **The first copy proved nothing.** It also cut the server's other link, so the role check failed and no command was sent. A reviewer (a model)
  replaced it: both links drop only that server's datagrams above 1,000 bytes. All other steps and assertions are the tester's.

  | Copy | Build | Runs that show the bug |
  |---|---|---|
  | Both links cut | f440436 | 0 of 3 |
  | Fragments dropped | f440436 | 3 of 3 in each variant |
  | Fragments dropped | Fixed | 0 of 3 in each variant |
  | Fragments dropped | Fixed, without the deadline | 0 of 3 in each variant: the command's base revision also refuses it |
  | Fragments dropped | Fixed, without the deadline and the base revision | 2 of 2 in each variant |
