# core-4: an old disk that had caught up later stopped every range at a process restart

Found by an independent tester (a model), in the core.

- **Cause.** The old copy held a peer's lineage from before that peer's reboot, and objected to the current one.
- **Fix.** A recovery answer carries the lineage of a replica that has recovered, and the asking replica adopts it. It does not if the peer has
  recorded a lineage since the queries began, because the answer may be older. `spec/recovery.pml` has the adoption.
- **Test:** `TestProcessRestartResumesWithVoterThatCaughtUpFromOldDisk`, which failed before.
- **Cost.** One optional field. A peer of `f440436` does not send it.
- **Rejected:** adopting the lineage of a peer that is still recovering. That peer may be on the very copy to which the record must object.
