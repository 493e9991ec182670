# operator-42: after `remove-server`, bursts whose other server was down were denied

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two servers were down, and one of them was removed. Up to 49 stored bursts got 404, and an export wrote 6 of 19 and succeeded.
- **Cause.** A query skipped the removed server, so only one was silent, and one failed server was taken to hide nothing.
- **Fix.** A removal without a drain gives the member's record a `LossNumber`. Each server announces a `RepairedLossNumber` once it has no repair
  pending after that loss. A query counts the removed server as silent together with any silent server that has not announced it.
  Both numbers spread and are stored with the membership table, so they need no majority and outlast restarts.
- **Rejected.** Remembering who has answered since the removal: a restart loses that, and an answer does not mean that the copies are made.
  Comparing the members' versions: a restart raises one without any repair. The location index: it never drops a removed server, so every
  later outage of one server would fail exports.
- **Tests.** `removed_store_test.go`; the first two fail without the fix.
- **Cost.** One more membership record per server and loss. Exports fail until the server that is down returns or is removed too,
  even if it shared no burst with the removed one.

## During a rolling upgrade

- **Cause.** A removal got no number while any server ran `f440436`, which forwards records without the new fields.
- **Fix.** It always gets one. While such a server is a member, an upgraded one numbers each departure itself unless it has seen the drain, and sends the numbered records
  to each server that is upgraded. After the last upgrade, all republish their numbers, and the highest wins.
- **Rejected.** Refusing the removal: the released documents permit it. Adopting the repaired numbers of peers: a server could announce a loss that it has not seen.
- **Test.** `TestStoreRemovedDuringAnUpgradeIsUnreachableWhileItsPartnerIsDown`, in which servers of version 2 discard the fields.
- **Cost.** From such a removal until the end of the upgrade, exports can fail while any one server is down. A server that runs `f440436` answers as before.
