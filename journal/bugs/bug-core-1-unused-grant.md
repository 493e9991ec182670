# core-1: a grant that is never taken blocks the floor

Found by an independent tester (a model), in the core. A queued handset with a lost or 1.6 s downlink kept the floor idle for 66 s.

- **Cause.** Every poll of the grantee restarted the lease wait, also one without `holding`.
- **Fix.** The controller offers new leases to such polls for one lease, and only once after ten consecutive overdue polls. Afterwards it repeats the
  last offer, which the wait already covers. No lease is shortened; `spec/grant.pml` checks that and the bound. A handset gives up after two late grants.
- **Rejected.** The time limit alone would cost about 6.5 s per requester, and the promise is 4 s.
- **Test.** `TestRequestersThatCannotTakeTheirGrantsDoNotBlockTheFloor` failed in all four cases before.
- **Cost.** A requester whose downlink returns later loses its turn. A handset of the previous release on a slow downlink can still cost two leases.
