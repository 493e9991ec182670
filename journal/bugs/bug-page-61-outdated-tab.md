# page-61: a resumed tab erased an unsent alarm

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** A suspended tab resumed, and the other tab replaced its unsent alarm with an earlier, acknowledged one. No server got it.
- **Cause:** Each tab saved its whole list, and the others replaced theirs with it. A resumed tab first reads an outdated localStorage.
- **Fix:** A tab drops an open alarm only after it has seen the acknowledgement. It restores the presses and withdrawals that another tab has
  overwritten, and those that its own write replaces in IndexedDB, whose tab may be closed.
- **Test:** `web/e2e/tabs.test.ts`, which failed before.
- **Cost:** A tab that missed an acknowledgement sends that alarm again, as a single tab does. If the servers no longer list it, it opens again.
