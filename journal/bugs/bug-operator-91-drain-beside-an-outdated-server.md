# operator-91: a drain counted an outdated server as its successor

- **Found by** an independent tester (a model) of the operator's tools, as a lead: beside a server that had returned with `f440436`, a drain reported "safe" while four ranges had two voters.
- **That part is no bug.** With and without the outdated server, three upgraded servers were drained in turn, and killed after "safe". Both runs went to two voters and then one,
  `status` listed the ranges as under-replicated, and every burst was granted and fetched whole. A drain needs a majority, not three replicas.
- **Shown.** The runs differed at the last upgraded server. Its drain was refused without the outdated server. With it, the drain was accepted and had not ended after 40 s.
- **Cause.** `CheckRemoval` took any active server as the successor, even one that gets no replica of that range.
- **Fix.** It skips those servers, as the placement does.
- **Test.** `TestDrainIsRefusedIfOnlyAnOutdatedServerRemains` failed on the old code.
- **Cost.** None.
