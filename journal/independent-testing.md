# Independent testing of the fixes for lost data and wrong answers

Session 1. Real processes on loopback, at f29daf88 and, after the two fixes below, at about 07d6530b.

## Untried

- Pages, the console and cached pages; SIP beyond the stored reproductions; the eight reproductions K53 to K95.
- substitute-1, and every restore with more than a few handsets. `recover` while a server runs dcdc0b6.
- Wrong clocks, old disks, and a crash inside the commit of a prepared request.

## Still open

Only restore-3 has a test and a row in docs/known-issues.md.

- restore-3: lists and `roster export` omit a range that awaits its restore, and succeed. `restore` reads the same lists,
  so they cannot simply fail.
- While a server runs dcdc0b6, a crashed handset's presence is `other_group` from about 15 s to 40 s after the crash: the
  registration has no age, and outlasts the subscription. After the upgrade it is `offline` within 15 s.
- The command line of dcdc0b6 omits acknowledged, unresolved alarms from a backup, and writes a backup of ranges that await
  their restore without an error. Its `restore` revokes the new holder of a reused name.
- `heard` says `unknown` of a Go handset that is killed up to 2 s after a burst that it played whole; after 4 s it says `live`.
  A paused one is `frames_lost` with 0 frames, although the manual defines that outcome as having played a part.
- During an upgrade, one burst stayed `unknown` for a new handset that had left the group, and was `other_group` for an old one.

## Fixed

- The ranges of `init --authority` await their restore without a `Rollback`, which the apply rules took as the only sign of lost
  data. `restore --range` therefore removed the members of an open incident whose group or tagged record was in another range.
  The earlier tests lost ranges only by `recover`, which creates a `Rollback`.
- `handset delete` in such a range answered "does not exist", and the handset kept its access.

## Results

| Test | Result |
|---|---|
| `test/upgrade/run.sh`, unchanged | 0 violations, and every later step passed. A first run shared three cores with other clusters, and failed in the backup before any upgrade |
| 87 stored reproductions | 85 pass. clients-4 passes once its setup moves the state directory, which now exists earlier. upgrade-2 gets `no_quorum` in its setup, which mixes in e83e423, a release that is now refused |
| 115 random changes of members, incidents and handsets across the upgrade, with both commands and two crashes; one seed | The same answers with each server stopped in turn, and after four restores |
| 15 alarms across the upgrade, with both releases' handsets and consoles, a partition and crashes | All servers agree, and the audit log has each event once |
| Five drains and cancellations across the upgrade, with crashes and a paused peer; a removal unknown to one peer | Each request held, and the removed server stayed removed |
| `heard` for crashed, closed, departed and paused handsets, with servers killed, paused and cut off | No false `live` or `offline`. See above for the rest |
| `recover` in a cut-off site, in three variations of healing | Removals held, `status` named the conflict, and `backup --replaced` returned all groups |
| A reused handset name, restored in mixed and upgraded overlays, once with a server killed | With the new command, the new holder kept the name and got no group |
| 13 changes that a proxy delivers after a later one, six of them after a crash of all servers | All refused |
| Ten restrictions in an incident while its group changes and a server is killed or paused | All held |
