# tools-8, dispatch-16: speech that a talker kept from a cut was never stored

- **Found by** an independent tester (a model).
- **Symptom.** After the site's server had lost its disk, the upload got `unavailable` for seven days, and a voice message blocked all later ones.
- **Cause.** The ticket's secret was only in the pinned range. The server waited for a restore, but no backup has that range.
- **Fix.** The granting server signs a fallback group's tickets, and any server verifies them by the CA. A revoked signer counts for seven days. An unsigned ticket of a lost range is refused at once.
- **Tests.** `TestFallbackBurstIsUploadedAfterTheLossOfItsRange`, `TestTalkerLearnsThatTheTicketOfALostFallbackGroupIsRefused`, `TestOnlyAServerOfTheOverlaySignsTheTicketOfAFallbackGroup`.
- **Cost.** One signature and about 250 bytes for each grant in a fallback group.
- **Limit.** A burst that protocol version 4 granted, or whose signer's CA key has been retired, still depends on the range. Its talker is told.
