# handshake-2: a talker's new session makes its frames seem too old

- **Found by** the simulator; [release-audit.md](../release-audit.md) has the traces. The copy with the wrong age arrives first, and a correct one counts as its duplicate.
- **Tried, not kept.** `Buffer.insertFrame` replaces a frame whenever a copy's deadline is 60 ms later, and not only if its expiry is too. Seed 1012000990 then passes, and so do the
  scripted tests for late frames. But every node would then take the youngest of all estimates of a frame's age, which can make it play after 400 ms. That needs a scripted test
  and a run of the random seeds with changing links, for which there was no time. One passing seed may also be a change of timing.
- **Test.** That seed in `TestRandomScenariosWithRareCausesPass`, expected to fail. **Open.**
