# operator-74: `enroll-server` gave a share of the CA key despite `init --authority-on`

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** The flag marked only the servers of its own command.
- **Fix.** If no founder has a share, an added server gets none. `enroll-server --authority-on` still gives the whole key.
- **Test.** `TestAddedServerGetsNoShareIfTheFoundersRestrictTheCAKey` failed on the old code.
- **Cost.** Such a server needs `renew-server` once a year, like the excluded founders. One that was added earlier keeps its share.
