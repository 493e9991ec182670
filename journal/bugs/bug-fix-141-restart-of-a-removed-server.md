# fix-141: `authority rotate` wrote keys for a removed server that had restarted

- **Found by** an independent tester (a model) of the directory. It was a regression of operator-72.
- **Shown.** A drained and removed server restarted and reached only a peer that had missed the removal. A later rotation wrote keys for it into the overlay directory.
- **Cause.** `listRemovedServers` took a member record from after the revocation for that of a replacement. The peer accepted such a record from the revoked process, and gossiped it.
- **Failed attempt.** Without that comparison the server stays removed, but a drained replacement gets no keys (`TestReplacedServerGetsNewKeysWhileItIsDrained` fails).
- **Fix.** A server that announces its departure adds the issue date of its certificate, which is compared with the revocation's. A record of `f440436` has none, and is judged as before.
- **Test.** `TestDrainedAndRemovedServerStaysRemovedAfterItReachesAnUninformedPeer` failed on the old code. The earlier expected failure was another case:
  the simulator restarted the drained server as active, which the process does only with an old disk.
- **Cost.** One field in the gossip and in `members.json`, only for servers that have left.
- **Open.** A server that was removed without a drain announces itself as active, and is then a member until it is removed again.
  `TestUndrainedServerStaysRemovedAfterItReachesAnUninformedPeer` is expected to fail, and so is that case of an old disk.
