# fix-141: `authority rotate` writes keys for a removed server that has restarted (open)

- **Found by** an independent tester (a model) of the directory. It is a regression of operator-72.
- **Shown.** A drained and removed server restarted and reached only a peer that had missed the removal. A later rotation wrote keys for it into the overlay directory.
- **Cause.** `listRemovedServers` takes a member record from after the revocation for that of a replacement. The peer accepted such a record from the revoked process, and gossiped it.
- **Failed attempt.** Without that comparison the server stays removed, but a drained replacement gets no keys (`TestReplacedServerGetsNewKeysWhileItIsDrained` fails).
- **Untried.** The member record could carry the issue date of its server's certificate, for a comparison with the revocation's. That changes the gossip and `members.json`.
- **Test.** `TestRemovedServerStaysRemovedAfterItReachesAnUninformedPeer`, expected to fail.
