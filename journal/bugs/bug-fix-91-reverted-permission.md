# fix-91: an incident reverted a confirmed `member add`

- **Found by** an independent tester (a model), in the directory. It was a regression of the fix of access-51.
- **How it showed:** a group and a restriction both limit a member to priority 1. `member add INCIDENT X --max-priority 2` was confirmed,
  and a lapse reverted it. So was a change that let a listener talk and lowered its priority.
- **Cause:** the incident stored only the restricted permissions, and assumed that the groups permit everything that a restriction hides.
- **Fix:** from protocol version 3, a selection has `granted`: what the groups and tags give. Each lapse and the first restriction store it,
  and selecting a restricted member requests a lapse. A change that exceeds `granted` is an addition by name. The comparison is
  `permitsMore`, as in the handset's record. A deletion also ends a former member's restriction.
- **Tests:** `TestIncidentKeepsANamedPermissionThatExceedsTheGroups`, `TestRelaxedInheritedRestrictionIsComparedWithTheGroups` and
  `TestDeletionEndsTheRestrictionOfAFormerIncidentMember` failed on the old code.
- **Cost:** one small record per such selection. One more lapse and assignment per member of an incident that inherits restrictions.
  Until a lapse in transit arrives, a change is compared with the earlier value or, without one, with the former assumption.
- **Rejected:** a revert, which restores access-51; letting the next lapse decide, because a later restriction in the group could then
  make the member permanent.
- **Failed attempt:** the first version kept `granted` across a restore's derived change, so the next lapse let a receive-only crew
  without groups talk (`TestDerivedChangeReplacesThePermissionsOfACrewWithoutGroups`).

## A change of the member's groups in transit

- **Symptom:** `member add storm X --max-priority 2`, right after X was lowered in or removed from its group, was undone by that earlier change.
- **Cause:** a confirmed change reaches the incident through two outboxes, and the addition overtook it.
- **Fix:** a change that restricts an incident's member by name first waits for both outboxes (`awaitLapses`).
- **Rejected, not built:** comparing the lapse's version with the addition's. They come from two ranges, so a wrong order could make a member permanent.
- **Tests:** `TestAdditionByNameFollowsAConfirmedChangeOfTheMembersGroups` failed on the old code. Also `TestIncidentMemberCanBeRestrictedWhileItsRecordHasNoMajority`.
- **Cost:** one read before a change with restricted members. For an incident, also one of every range.

## A change that an outage delays

- **Symptom:** with two of five real servers killed, 9 of 30 confirmed additions were lowered after their return. A delayed raise made a restricted member permanent.
- **Cause:** the wait ends after 3 s, so that no other range can block a restriction. The delayed change then applied last.
- **Fix:** if the wait is incomplete, the proposer reads the member's groups and tags itself, and its command carries the lapse (`checkSources`). That lapse applies only to the
  selection that was read, so it cannot overwrite a later one. If a needed range does not answer, the change applies but returns an error. The range stores that result, so no
  further attempt of the request confirms it. The same run: 0 of 30.
- **Rejected, not built:** confirming it anyway. Without that range, only wall clocks could tell whether its change came before the addition or after.
- **Tests:** the four in `source_check_test.go` failed on the old code. Also `TestSourceCheckDoesNotOverwriteALaterSelection`.
- **Cost:** while a range is down, up to 1.5 s more, and one more read of every range. A restriction reports an error, although it is in effect, if the member depends on that range.
