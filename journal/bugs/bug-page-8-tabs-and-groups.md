# page-8: one tab erased another's state, and a refusal named the wrong group

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** (a) After one of two tabs closed, the other's reload had lost a notice and its scan list. (b) "This group does not exist" stood under the standing group.
  (c) A burst that was heard just before a reload counted as missed. (d) is in [page-5](bug-page-5-late-withdrawal.md).
- **Cause:** (a) Each tab wrote its whole copy of the account. (b) The line ignored the group of the press. (c) Played counts were only in memory.
- **Fix:** (a) A tab writes only what it changed, keeps other tabs' notices, and has its own selection. (b) The text names the press's group. (c) See [page-11](bug-page-11-late-upload-after-reload.md).
- **Test:** `web/e2e/storage.test.ts`, `statements.test.ts`, `catch_up.test.ts`. (c) probably also caused one failure of `recordings.test.ts`, in which Play oldest played too short a burst.
- **Cost:** A new key in sessionStorage.
