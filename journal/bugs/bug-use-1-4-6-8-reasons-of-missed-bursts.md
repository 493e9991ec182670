# use-1, use-4, use-6, use-8: `heard` gave a wrong reason for a missed burst

An independent tester (a model) found them in plain use, with real processes. The tests of the fixes are in `missed_burst_reason_test.go` and `listener_test.go`, and failed before.

| | Symptom | Cause | Fix |
|---|---|---|---|
| use-1 | `unknown` for every burst between a start without coverage and the first contact | The tokens of the first contact were dated at the call of `Join` | They are dated at that contact |
| use-4, use-8 | `offline` for a connected handset that joined soon after its new membership, or while a parent named an outdated token | Only tokens showed that a burst preceded the join | A burst that began while the group was known and not joined is `other_group` |
| use-6 | "Played nothing" of a burst that a crashed run had mostly played | `ReportMissedAfter` made every later count exact | None; see below |

- **use-6 needed two attempts.** A first fix made the count of the first burst after the named one a lower bound. A further independent tester (a model) showed that this turned definite answers into `unknown`
  after a clean restart (fix-200), and missed a crash in any later burst (fix-201). It was undone; `TestRestartWithReportMissedAfterKeepsADefiniteOutcome` failed with it.
  The second is in `bug-use-6-fix-201-heard-1-bursts-of-an-earlier-run.md`.
- **Failed attempt.** Using only the age that a replica reports left 10 of 192 answers of use-8 wrong, since a store that is no replica can answer first. For 4 s after a join, the burst's date now replaces a missing age.
- **Limit.** The change of use-4 and use-8 omits a page's gateway, whose user may have been joined through another.
