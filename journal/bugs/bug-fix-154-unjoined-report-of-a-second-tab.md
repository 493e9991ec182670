# fix-154: a second tab changed `heard` from `frames_lost` to `other_group`

- **Found by** an independent tester (a model), in the page. It is a regression of `ab594119`.
- **Cause.** A tab that selected a group just after a burst reported it as not joined, from its own played counts. That receipt overrode the one of the tab that had played most of it.
- **Fix.** Only a sole tab sends that report, as for a leave since page-74.
- **Test.** `playout_reports.test.ts`, which failed before.
- **Cost.** With several tabs, `heard` can be `unknown` for such a burst where it was `other_group`.
