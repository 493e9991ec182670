# The browser tests of audio failed beside the others

- **Found by** the full CI, at 17 to 26% steal and a load of 82: six tests of failover.test.ts and recordings.test.ts lost up to 4.6 s of audio.
- **Cause.** Not proven. Both files started at once with the six heaviest others, and a page that lacks processor time loses audio (K120).
  Alone they passed, and the four bursts passed in 12 of 12 further runs at 8 to 21% steal (7d72c679: 7 of 8).
- **Change.** The eight files that compare played audio run first, four at a time. No limit, timing or workload of a test has changed.
