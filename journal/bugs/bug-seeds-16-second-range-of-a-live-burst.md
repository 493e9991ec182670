# seeds-16: `heard` counts none of the frames that a new member played

- **Found by** the checker, with seed 1808216 at `636e527`. The handset played 217 frames, and the answer said 0.
- **Cause,** from a build that logs each range. The handset joined an incident during its burst. 20 ms after the first batch, the reply to a pending departure opened a second
  range for that token. One range got the count, and the other sent the report. [seeds-15](bug-seeds-15-second-range-after-a-refusal.md) covered only a departure after a refusal.
- **Fix.** No departure opens a range for a single burst that has live audio.
- **Test.** `TestDepartureOpensNoSecondRangeForABurstThatPlays`. The seed passes.
- **Cost.** None.
