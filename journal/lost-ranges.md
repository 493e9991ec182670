# Lost ranges and replaced states

## Still open

- A conflict is found only by the directory's version. A majority that only granted the floor leaves none.
- A range that restarted empty and was restored counts every returning state as a conflict, even if the backup was current.
- Only removals are merged. The other changes of the replaced side need `restore --overwrite`, which drops those of this side.
- In a range that was restored twice or recovered, each new handset still has an entry in the revocation list.
- Nothing of the reconciliation could be deleted: stored logs need its apply rules, and two restores in a row still reach the rest.
- While a server of protocol version 3 is a member, `recover` does not record the wait. Its fork is derived later, which fails if a second recovery
  comes first. A lost server that returns with dcdc0b6 deletes its state.
- Searches cannot name the lost recordings, and without `marker_directory` do not warn after two old disks (loss-1). They also warn
  after a recovery, a restore or two erasures that lost nothing. Empty holds have no record, so one that precedes such an event is called lost.
- A recording that is lost in the last sixteenth of its retention, or after its retention was raised and the original one has passed, still reads as expired.

Session 2, restore-3: lists refuse while a range waits, and searches count it as unanswered. `restore` itself asks for the other ranges only.

## No change precedes a restore

An empty range accepted groups and handsets that its restore then had to reconcile, which caused about 14 bugs. Now it stores that
it waits. `init --authority` writes that into the first snapshots, and a rebuild without a survivor into its own.

A flag in the configuration, copied into each command, was rejected: it does not cover `recover`, and servers could disagree.
`has_lost_groups` could not serve, because it is also set for a range that was merely never written, and in overlays that are in use.

A backup from before `restore --empty` is refused by the time of that command, which every later snapshot carries, so no two clocks
are compared. A first version still answered that a waiting range's handsets do not exist. `handset revoke` then asked for `--force`,
and a valid enrollment code was refused for good.

fix-124 needed no new apply rule. The command repeats the deletion in the backup if the name was used again, and the import treats
the new holder like any later handset. The same audit entry removes the name from the restored groups.

## The revocation list

A new generation of range 0 made each server receive the whole list before it accepted frames: 760 kB for 10,000 entries in the
simulator, and now under a quarter of that, which the test requires. A long difference omits the buckets whose digests agree. The digests ignore
list versions, because after the restore of an older backup those differ everywhere.

The random test failed with the sum of FNV hashes, in which two changed versions cancelled; it is now a sum of SHA-256. I first
blamed the omitted entries that the range lacks. That was a second flaw, found by reading: a server could come to regard such an
entry as stored. One bit per omitted entry now says so.

## A recovery beside a running majority

`recover` in a cut-off site made the majority delete its replicas after healing. Of 118 confirmed groups 40 were gone, a removed
member was back, and `status` was healthy. Now the rebuilt range stores the version from which it continued, and an abandoned
replica keeps its state in the write that deletes it. A later version reopens the range's repair, once the audit entries have arrived.

Comparing the two states directly would need no audit log, but a second implementation of every rule for incidents. Comparing
them without the stored fork misses a group that both sides changed.

With nine real servers and calls, 46 of 124 confirmed groups were missing after healing. `status` named each, the member stayed
removed, and the restore of `backup --replaced` returned all 46.

## The reason `restored`

The handset knows the generation in which its request was last open, so it can tell a restore from an expired lease without a new
message. An earlier attempt had rejected a new reason, because the SIP gateway presses again after `lease_expired`. It now does so after both.

## Session 2: the time to recover

Nine real servers, two sites lost, 300 handsets. The first grant waits 4 s for old leases in any case.

| Version | First grant after the command's start |
|---|---|
| Before; the lost hosts refuse connections; 64 ranges | 17.4 s |
| A survey of the live replicas replaces the ping of 3 s and the inspection of 2 s, twice. One site lost, one rebooted | 5.3 s |
| The same, but the lost hosts drop packets and come first in `RINGTALK_URL` | 26.1 s: each dead URL cost 2.5 s, and after a partial view the client asked all of them |
| `status` goes to all URLs at once, and the probe of the lost servers (2 s, was 5) overlaps it; 256 ranges | 7.3 s |
| Three servers with 400,000 handsets and their audit log | 5.8 s; the last press was refused at 7.5 s |

The survey may skip the ping only if every silent server has been down for 1 s, and the others cannot form a majority. Its first version
chose "no survivor" on a server that had joined during the survey, and would have restarted the range empty.
`TestForcedRecoveryStartsANewGenerationOnTheSurvivor` caught that.

**A recovery during an upgrade** stored no fork, so a returning server discarded its later changes silently. The rollback of protocol
version 3 has the same version number. The replica IDs say whether a recovery took place at all: a replica that missed a restore must not report a conflict.

## Session 2: lost or expired

| Option | Verdict |
|---|---|
| Ask the location index for removed stores | Replicas publish there only after 5 minutes, and its intervals have no time |
| A third, audio-less copy of each burst | Exact, also for searches, but half as many index writes again. Not built |
| Call every absent burst from before a recovery lost | Wrong for those that had expired, and for tokens that never existed |
| **Spans of tokens with their earliest expiry, in the floor's state** | No message and no write of its own; at most 32 spans per group |

## Session 2: the checker

The history had a restore as a revocation of every hold, which excused `revoked`, `lease_expired` and overtaken requests. With a restriction
of its own, 2,400 recovery seeds pass, so it had hidden no bug. With the handset's detection of a restore removed, 89 of 100 now fail.

## Session 3: searches admit a loss

A search cannot list what both stores have lost, and the spans of tokens are per group, while a search may cover all groups. But the time of each
event that can destroy both copies is stored: a range's generation is a Unix time, and a removal's loss number now is one too. A page whose
period begins before the latest such time has `lost_before`. An export keeps a row for it and does not fail, because no repetition could
resolve it, and the hourly export that dcdc0b6 documents would fail for a day after each restore. A handset's history stops warning after the group's longest retention.

**substitute-2** needed no new apply rule. The first restore keeps a closed copy of the group, with its members. The query now entitles a member to that
copy's bursts if the open group is the same incarnation, and the member has not been removed since.

**Seed 7105027** (5.3 s of lost audio): a second restore brought back an earlier grant of the same press. The handset took the answers, which had
another token, for renewals, and talked on while the servers dropped its frames. It now ends with `restored`.

## Session 4: two erased stores

Each erased store awaited the other, got its confirmation, and forgot the loss. An erased store now announces the time in its membership record if
a possible partner awaits it too, is removed while it is awaited, or had been removed before this store's earlier run repaired that. Every server copies the latest
such time into its own record, so a further erasure does not lose it. Searches, exports and histories warn, a fetch says `recording_lost`, and `heard` says `unknown`
where it would have inferred an absence. Five cases in `lost_recording_test.go` failed before. With three real servers, erasing two recording directories lost 2 of 6 bursts and gave the warning; one erasure and three crashes of all servers gave none.

| Option | Verdict |
|---|---|
| Any two stores that await each other | Rejected: every power loss of two sites would leave a permanent warning |
| A setting in range 0 | Rejected: a new command, and no warning while that range has no majority |
| **Only an empty index without a lineage, or a new lineage under a durable marker** | Each store now writes its lineage once after its first start, so that an unused one is not taken for erased |

An erased store whose partner has only rebooted may or may not warn, depending on which asks first. The warning begins with the stores' first exchange, before either is ready.

## Session 4: replay after a large recovery

After `recover` with 400,000 handsets on two cores, every fetch in 12 of 46 groups still timed out 50 to 100 s later. The on-demand correction of a group needs its
range's `repairProgress`, which a leader created only when it could start another pass. The ranges that it came to lead during four long passes had none.
It now creates them regardless. Fetches that timed out fell from 289 of 1,141 to 3 of 1,568, and those three are fallback-3.
`TestRecordingsDoNotWaitWhileTheLeaderRunsItsMaximumOfPasses` failed before.
