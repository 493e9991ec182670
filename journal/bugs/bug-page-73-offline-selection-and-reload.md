# page-73: a reload hid the bursts of a group that was selected offline

- **Found by** an independent tester (a model), in the page.
- **Cause.** The selection was saved, but not the time from which its bursts had yet to be listed. An incident that opened and closed unseen had the same gap.
- **Fix.** The account has those pending joins.
- **Test.** `monitored_tokens.test.ts`, which failed before.
- **Cost.** One optional field, which earlier pages ignore.
- **Limit.** For a burst that ended under 3.5 s before the reload, `heard` still gives the reason `other_group`.
