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
- **Limit:** the wait ends after 3 s, so that no other range can block a restriction. The delayed change then applies last, and can only lower or remove the member.
  `TestAdditionByNameFollowsAChangeThatAnOutageDelays` is expected to fail.
