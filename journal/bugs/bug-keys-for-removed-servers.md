# `renew-server` and `rotate` gave removed servers valid keys, and `replace-server` refused a host's name

- **Found by** an independent tester (a model), of the operator's tools, as leads. Both were then reproduced.
- **Shown:** after `remove-server`, either command wrote a certificate dated after the revocation, and told the operator to copy it to each server.
  `replace-server HOST` answered "is not enrolled", although `drain` and `remove-server` accept a host.
- **Cause:** the overlay directory does not know of removals. `replace-server` looked only for a server's record.
- **Fix:** the status lists the removed servers, and both commands skip them or refuse their names. `replace-server` expands a host's name, and `--address` gives the first port.
- **Test:** `TestRemovedServerGetsNewKeysOnlyFromReplaceServer` and `TestReplaceServerAcceptsAHostName`. Both fail with f440436's binary.
- **Cost:** one status request. The commands must work when all certificates have expired, so without an answer in 10 s they warn and write keys for all.
