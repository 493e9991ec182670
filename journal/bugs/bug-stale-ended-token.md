# A handset that joined through a server without a replica was told of bursts from before its join

- **Found by** `TestAnswersAgreeWithThePlayoutUnderFaults`, seed 7, after a change of timing. A handset that restarted got `burst_missed` for a burst that its previous run had played whole.
- **Cause.** Such a server took `ended_token` only from its parents' replies. It was about 4 s old with refreshes, and up to 7 s with [renewals](../idle-traffic.md). A new handset counts every later token as its own.
- **Fix.** The server advances the token by the frames that it has received (`advanceEndedToken`).
- **Test.** `TestGatewayTellsPagesTheLatestTokenWhileItOnlyRenews`, which fails without it.
- **What remains.** A server with only standbys receives only the start of a burst, so it calls the latest one held for up to 7 s. A hold without frames is also unknown to it for that long.
