# web-5: a reload just after a release in a dead zone lost the end of the burst

- **Found by** failures of "After the release: speech from a dead zone survives a reload" under CPU load, in 4 of 30 runs.
- **Cause.** IndexedDB commits automatically only in a later task, so the unload aborted the last chunk, with up to 9 frames and the end of the burst.
- **Fix.** Each chunk is committed explicitly. The abort had also hidden that `pagehide` marked a burst as whole while its user was still talking; it now marks that as truncated.
- **Test.** "a release just before the page unloads keeps the whole burst", which failed before. It and both earlier cases then passed 12 of 12 runs under load.
  Its first version released in `beforeunload`, which left enough time and passed without the fix.
- **Cost.** None.
