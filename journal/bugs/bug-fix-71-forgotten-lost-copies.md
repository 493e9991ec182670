# fix-71: a store forgot that it lacked the copies of a server that was down

- **Found by** an independent tester (a model) of the stores' fixes.
- **Symptom.** About 30 of 69 stored bursts got 404, and exports omitted them and succeeded, until their other server returned.
- **Cause.** The awaited peers of an empty store were only in memory, a drain ignored them, and they excluded the partners of discarded
  records. A partner with a failed store counted as having confirmed.
- **Fix.** One set in the index has the peers that may hold the only copy of a lost record. It is committed together with the first record of an empty store,
  or with the removal of a damaged one. Only a peer's confirmation or departure removes it. Each answer carries the set, and a drain waits for it.
- **Wrong turns.** The set alone failed two tests. Replicas publish their intervals after 5 minutes, so once the range had moved, the location index named
  neither store and no query saw the set. Such a store now announces `AwaitsCopies`, and every query asks it and its awaited peers.
  And a pass changes a record's partner before it finds the audio damaged, so the pass's partner is awaited too.
- **Rejected.** A `LossNumber` for a running store: each damaged record would cost a membership record per server, and the number names no partner.
- **Tests.** `lost_copies_test.go`. The tester's three variants now give 503, and their exports fail.
- **Cost.** A drain of such a store waits until its partner returns or is removed. Meanwhile each query asks two more servers, and exports of all groups fail,
  also if the store was empty only because it had no records. The index has the key `a`, which earlier releases ignore.
- **Limit.** A partner that runs `f440436` does not say when it has finished, and counts as finished about 2 s after it has answered.

## An old disk

- **Fix.** The index also has the lineage of the ranges' disk. In a new lineage the store awaits every peer, except one that had failed according to that disk and has not returned.
- **Tests.** `TestStoreWithAnOldDiskDeniesNoBurstWhileItsPartnerIsDown`, `TestRebootedStoreAwaitsNoServerThatHadFailedBefore`.
- **Cost.** A reboot looks like an old disk. After one within another server's `hold_down`, exports fail and the store's drain waits until that server returns or is removed.
- **Failed attempt.** Awaiting every peer after each start passes that test. But then one dead server and any restart make all exports fail, and two tests of searches and drains failed.

## An old recording directory, or a disk from `f440436`

- **Symptom.** With real servers, an export wrote 14 of 18 bursts and succeeded.
- **Fix.** The index has its own lineage marker, and an index without a lineage counts as new. The exempt failed peers are in the index (key `v`), since the membership file may be newer than it.
- **Tests.** The two that were expected to fail, `TestOldRecordingDirectoryAwaitsAPartnerThatFailedAfterTheCopy` and `TestOldCopyOfAVolumeHasANewLineage`. That export now fails.
- **Cost.** Each commit writes the marker, without a sync, and a peer's failure takes a commit. An upgrade from `f440436` with a reboot exempts no failed peer.
- **Still open.** `f440436` leaves no marker of the index. If its ranges' marker is valid, the upgrade trusts the index, and likewise the audit archive; otherwise one server that is down would fail
  all exports after a rolling upgrade. A directory that is restored during that very restart goes unnoticed. `TestStoreThatIsUpgradedWithAnOldRecordingDirectoryIsUnreachableWhileItsPartnerIsDown` is expected to fail.

## The upgrade itself

- **Symptom.** With real servers and a directory restored during the upgrade from `f440436`, an export wrote 8 of 12 bursts and succeeded.
- **Fix.** The upgrade counts as a new lineage of the index. Its exempt peers are those that had failed according to the stored membership table, which the ranges' valid marker dates.
- **Tests.** The test above is an ordinary one, and that export fails. `TestUpgradedStoreAwaitsNoServerThatHadFailedBefore` guards the exemption. Real exports succeed if a server fails 25 s before or 12 s after an ordinary upgrade.
- **Cost.** That of a reboot: after an upgrade within another site's server's `hold_down`, exports fail and the store's drain waits until that server returns or is removed.
- **Still open.** An exempt peer's copies may not have been replaced yet, because no third server could take them
  (`TestStoreThatIsUpgradedWithAnOldRecordingDirectoryAwaitsAFailedPartnerWhoseCopiesWereNotReplaced`, expected to fail). The upgrade still trusts the audit archive, which has no such exemption.

## Closed

Session 1. The exemptions existed for the rolling upgrade from `f440436`, whose protocol version is now refused. They are deleted: a directory of that release starts a new lineage.
The audit archive is then partial until it has caught up, and the store awaits every peer, so exports fail and name a server that is down until it returns or is removed.
