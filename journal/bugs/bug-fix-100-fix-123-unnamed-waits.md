# fix-100, fix-123, loss-1: `status` did not name a store's or a drain's wait

- **Found by** independent testers (models).
- **Symptom.** A drain printed zero replicas and zero bytes for ever, and `status` showed no cause. Only the log named an awaited peer.
- **Fix.** A server's status has `waits`: the peers that its store awaits, and the first unmet condition of its drain. `status` and `drain` print them.
- **Tests.** `TestStatusNamesThePeerThatARebootedStoreAwaits`, `TestStatusNamesThePeerThatTheDrainOfAFailedStoreAwaits`.

The waits themselves remain, with their expected-to-fail tests.

| Bug | Why it remains |
|---|---|
| fix-123 | It needs a server that is down. A second reader (a model) agrees with the argument in [its file](bug-fix-123-reboot-of-a-site.md): with two writes per burst, no running server can tell the two executions apart |
| loss-1 | The same argument. Two stores confirm a burst and return with disks from just before it, or they lose power just before the commit. The floor has the token in both, and no third server has heard of the commit. A warning in the first is a warning after every power loss of two sites. A third write per burst would tell them apart. This needs a second reader |
| fix-100 | A fix may exist. Third servers could keep the confirmations, if a failed store had to withdraw them there before it opens again. A repaired store would then wait for those servers. Not built |
