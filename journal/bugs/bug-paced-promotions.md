# A site that returned to busy cores could not replace another

- **Found by:** an independent tester (a model), before any release had it.
- **Symptom:** with 1,024 ranges and busy loops on the servers' cores, a site returned after 12 s, and a second site was killed 6 s later.
  On 3 servers 1,001 ranges had no majority (917 with 15 s between the two), and on 12 servers 792. Their presses got `no_quorum`, although two sites ran.
  Without the busy loops, and with `f218fac5`, no range lost its majority. With 256 ranges none did either.
- **Cause:** under contention a server promoted only four suspended voters per second. A range with two voters survives no failure.
- **Fix:** promotions have no pace. Returns of a leadership keep theirs.
- **Test:** `TestServerThatReturnedToBusyCoresReplacesAnotherVoter`, in which 6 of 12 presses were refused before.
- **Cost:** the promotions again compete with calls during a return. Their share of the [gain from pacing](../priority.md) was never measured.
