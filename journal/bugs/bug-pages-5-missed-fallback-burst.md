# A page was not told of a burst that it missed in a fallback group (also screen-8)

- **Found by** an independent tester (a model).
- **Symptom.** No notice if the cut ended before the dead zone.
- **Cause.** The group's last token was dropped together with the group, and no new gateway had joined it.
- **Fix.** The token stays, also through a reload, until a complete list of the group's recordings has closed its range. An unbounded range would have listed the bursts of every later cut.
- **Test.** `fallback.test.ts`: "a crew learns of a burst that it missed".
