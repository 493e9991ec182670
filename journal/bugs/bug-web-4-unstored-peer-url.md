# web-4: a console never got the alarm of a cut-off server

- **Found by** a failure of `web/e2e/cut_off_server.test.ts` in CI. It then failed once in about 80 local runs.
- **Cause.** A server stored a peer's record 5 s after learning it, and `init` stored no URLs. If `west-1` started 50 ms after the others, and those were killed
  within 5 s, they restarted without its URL and could not name it to consoles. A server that had just joined was forgotten altogether.
- **Fix.** Every change of a peer's record other than its version and boot ID is stored at once. `init` stores the founders' URLs.
- **Tests.** `TestOnlyARestartOfAPeerIsStoredWithDelay`, and `TestFounderKnowsTheURLsOfTheOthersBeforeItReachesThem`, which failed before.
  With `west-1` starting 0.3 s late and a build whose delay is 60 s, the unchanged browser test failed 2 of 2 times before the fix, and passed 2 of 2 after it.
- **Wrong turn.** The delay of 60 s alone did not reproduce it: servers that start together learn of each other before their first write.
- **Cost.** Two more writes of `members.json` on each server for each planned restart of a peer.
