# Answers did not say truly whether they were complete

- **Found by:** an independent tester (a model); also tools-4 and screen-10.
- **How it showed:** A fallback burst failed every export, an export succeeded with answers that a silent store had made `unknown`, and "since" was 45 s too early for a page.
- **Cause:** An empty member list meant an outage. `may_lack_reports` needed two silent servers. A gateway backdates the end of its join.
- **Fix:** `has_no_member_list` and `may_change` are new, and every answer that a silent server makes `unknown` has `may_lack_reports`. A backdated end carries the time of its last contact.
- **Test:** `TestFallbackGroupHasNoMemberListAndNoOutage`, `TestAnswerThatASilentStoreMakesUnknownLacksReports`, `TestGatewayReportsItsUserAsClosedOnlyIfTheUserSaidSo`.
- **Cost:** None.
