# fix-4: in a mixed cluster, `remove-server` revoked a healthy server

Found by an independent tester (a model), in the fix of operator-7.

- **Cause.** Servers of `f440436` cannot say whether they reach the target, but counted towards the majority that proves its silence.
- **Fix.** Only servers that return their view count. The command line then asks the target itself.
- **Test:** `TestPeersOfAnEarlierReleaseDoNotProveThatAServerIsDown`.
- **Cost.** Until most servers are upgraded, the API needs `force=true` to remove a server that is down.
