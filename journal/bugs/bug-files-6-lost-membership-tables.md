# files-6: no server joined after all had lost their membership tables

- **Found by** an independent tester (a model), of damaged files, as a lead. The test below confirms it.
- **Shown:** after `members.json` was emptied on three stopped servers, none was ready within 60 s.
- **Cause:** only a server that has joined or has a stored table answers a join request, so that two new servers do not form a ring. Each waited for another.
- **Fix:** a replica also proves membership. After 10 s, a server answers if it has replicas, and knows a majority of the voters of each.
- **Test:** `TestServersStartWhenAllHaveLostTheirMembershipTables`, which fails without the fix.
- **Cost:** none.
