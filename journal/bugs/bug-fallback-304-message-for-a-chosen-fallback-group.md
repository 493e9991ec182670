# fallback-304: a dispatcher's voice message for a cut-off site went to its selected group

- **Found by** an independent tester (a model) of the fix of dispatch-9, which caused it. The page had the same rule, by reading.
- **Cause.** Every message for a fallback group named the own group as the replaced one, and moved there unless the handset was in that fallback. A dispatcher that reaches both sides is not.
- **Fix.** A Go handset names a replaced group only within 10 s of being in that fallback. A page names none if its user has chosen the group from outside the cut.
- **Tests.** `TestMessageForAFallbackGroupThatReplacesNoGroupStaysInIt`, and "a fallback group that a dispatcher outside the cut has chosen replaces no group".
