# A fallback group was absent from History and from the Recordings picker (also the wording of screen-10 and screen-11)

- **Found by** an independent tester (a model).
- **Symptom.** After a page was closed during the cut. "Who heard this?" blamed a missing majority, and labelled the last report "Since".
- **Cause.** The page noted the group only when it saw it end, and no directory lists it.
- **Fix.** It is noted when it begins. The picker offers the fallback groups of the known servers and sites. The dialog says that the group has no member list.
- **Test.** `fallback.test.ts`: "a crew learns of a burst that it missed".
