# fix-185: in a replacement overlay, a large roster import fails on limited links

- **Found by** an independent tester (a model) of the fixes of restores. It is a regression of operator-81.
- **Shown.** After `init --authority`, the import of 40,000 crews failed in both runs with server links of 8 Mbit/s, and in one of two with 10. With 20 it took 41 s instead of 6.
- **Cause.** That of [fix-183](bug-fix-183-long-revocation-list.md), which has the test and the rejected options: each new handset's role passes through range 0 to every server.
- **Fix.** A new crew needs no entry in the generation that ended the wait for the restore; see [lost-ranges](../lost-ranges.md).
