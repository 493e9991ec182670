# fix-115: a page never learned of an incident in its dead zone

- **Found by:** an independent tester (a model), who tested the fixes of the page and its gateway.
- **Symptom:** An incident opened, had a burst and closed while a page was offline. The page listed nothing as missed.
- **Cause:** A reconnecting page gets a new handset, which ignores the ended memberships of its first profile.
- **Fix:** The gateway passes them on, and the page stores its latest profile. For a membership that neither profile had, it opens the tokens of the recordings between the two.
- **Test:** "opened and closed" in `web/e2e/missed_bursts.test.ts`, which failed before.
- **Cost:** One listing for each such membership. A profile has only the last eight.
- **Rejected:** Opening all tokens of the group. A reused name would list bursts that the page had heard.
