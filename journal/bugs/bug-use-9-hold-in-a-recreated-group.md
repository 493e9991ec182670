# use-9: a hold survives `incident close` if the name is opened again at once

- **Found by** an independent tester (a model), in everyday use. The hold ran for 9 s more. A member of only the closed incident could fetch that speech.
- **Cause.** Each renewal checked the holder's permission in whichever group had the name.
- **Fix.** A hold also ends with `revoked` if its burst's group version precedes the present group's creation. The leader decides that, so no log entry changes.
- **Test.** `TestHoldEndsIfItsGroupIsCreatedAgainBetweenTwoRenewals`. In the tester's script the hold now ends after 71 frames instead of 500.
  The new member still played its last frames, which `heard` omitted: see [use-10](bug-use-10-member-added-during-a-burst.md).
- **Cost.** None.
