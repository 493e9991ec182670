# seeds-5: a planned transfer restarted the wait for a dead holder

- **Found by** the simulator: `idle_floor` for 8.1 s with seed 902231 at `37183fc`. It was first taken for a regression of the rules for slow disks; it is older.
- **Cause.** The holder and then the leader crashed. The elected replica waited a lease for the holder, but after 2 s it handed over to the preferred one, which waited another.
- **Fix.** A leader that can keep its leadership postpones the transfer while requests wait behind a holder that has been silent for 1 s.
- **Rejected.** Passing the time of the last renewal to the successor: an error there would shorten a lease that is in use.
- **Test.** `TestReturnOfThePreferredLeaderDoesNotRestartTheLeaseOfASilentHolder` failed before.
- **Cost.** The preferred server leads up to 2 s later for each such holder. Stops, drains and slow disks do not wait.

Seed 1105424 at `37183fc` (`no_quorum` for 10 s) is K49: the range was growing from two voters to three when one of the two was cut off.
