# fix-185: in a replacement overlay, a large roster import failed on limited links

- **Found by** an independent tester (a model) of the fixes of restores. It was a regression of operator-81.
- **Shown.** After `init --authority`, the import of 40,000 crews failed in every run with server links of 8 Mbit/s, and in one of two with 10. With 20 it took 41 s instead of 6.
- **Cause.** Each new handset's role passed through range 0 to every server, in an entry of its own.
- **Fix and test.** Those of [fix-183](bug-fix-183-long-revocation-list.md). The tester's script passed in both runs with 8 Mbit/s, and in one with 20.
- **Cost.** With 8 Mbit/s the import took 38 s and 171 MB, against 22 s and 139 MB in an overlay that replaces none. With 20 Mbit/s it took 11 s.
