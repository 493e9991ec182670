# `recording get` answered from a substitute for a closed group, or while its range was down
- **Found by** the author of [operator-301](bug-operator-301-burst-of-a-substitute.md), as its limit.
- **Cause:** the command used the substitute unless it found evidence of a group, so each failed request counted for the substitute.
- **Fix:** it needs evidence of the opposite: the 404 has the reason `group_unknown`. Otherwise it fails and names the substitute.
- **Test:** `TestUnrecordedBurstOfAClosedIncidentIsNotThatOfItsSubstitute`.
- **Cost:** while the name's range is down, or against a server of the previous release, the user must pass the substitute's name.
