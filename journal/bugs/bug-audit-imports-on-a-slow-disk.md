# Audited reads got 503 on a slow disk

- **Found by** a model that traced the intermittent failures of `TestLocalOverlayKeepsPromisesThroughCrashes`, with each `fsync` delayed by 250 ms (`strace -e inject=fsync,fdatasync:delay_exit=250000`).
- **Symptom.** With 48 concurrent readers, every `heard` request of the final check got "no server could store the audit entry", although all servers ran. With 100 ms the test passed.
- **Cause.** An archivist committed each import by itself. Three servers have up to 12 in progress, which take 3 s, and the call's timeout is 2 s. The abandoned imports stayed in the queue, ahead of the next ones.
- **Fix.** The imports that arrive during one commit share the next. A record that occurs twice in a commit gets one arrival number.
- **Test.** `TestImportsThatWaitForTheDiskShareOneCommit`: 12 commits before, 2 now. The audit has no such 503 in eight runs at 250 or 400 ms; it had them in all four runs before.
- **Cost.** None is known.
- **A lead that was no bug.** An error fails every import of its commit, but the only one that depends on an import's content is invalid UTF-8 in `proto.Marshal`. Both callers decode JSON, which replaces such bytes.
  Invalid bytes, a lone surrogate, a null member, a malformed ID and 9,990 nested records each shared a commit with a valid import, and all were stored.
