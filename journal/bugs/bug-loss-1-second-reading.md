# loss-1: a second reading of why two old disks give no warning
- **Read by** a model that wrote neither the code nor [the argument](bug-fix-100-fix-123-unnamed-waits.md).
- **No complete fix exists** with two writes per burst and no durable marker. Until a third server has heard of a commit, its rollback on both stores leaves the same disks and messages as a power loss just before it.
- **The argument covers only that interval.** The expected-to-fail test rolls back 40 s after the commit. A store could announce a commit counter to a third site, which would have to keep it across its own restart, and warn if it returns below that while its partners do too. That would narrow the issue to the last seconds before the loss.
- **Not built:** it adds a message and a write in a third site to every busy store, and the two regressions must be matched to one burst, or each pair of old disks would warn.
