# K120: browser tests failed under CPU load (partly fixed)

- **Found by:** the project's release audit.
- **Symptom:** Up to 12 tests failed on two shared cores, mostly on lost audio.
- **Causes found:**
  - The level meter was drawn at the display's rate on the thread that runs the codec. A talking and a listening page took 84 to 99% of a core; at 12.5 frames per second they take 61 to 73% (four samples of 5 s each, alternating, on a busy host).
  - A burst that was heard just before a reload counted as missed ([page-8 c](bug-page-8-tabs-and-groups.md)).
  - A failed crash test left its server down, so the four tests after it failed too. The restart is now a cleanup.
- **What remains:** On two cores shared with other jobs, all 74 tests passed once before these changes. With one or two busy loops added, on a host whose load average was 90 to 180,
  7 of 40 and 8 of 44 failed. Frames reached the speaker 0.3 s and more after their capture, where the product must drop them. No limit was changed.
- **Cost:** A coarser meter.
- **Wrong guess:** The first measurement, 121% against 64%, compared a burst's first seconds with later ones.
