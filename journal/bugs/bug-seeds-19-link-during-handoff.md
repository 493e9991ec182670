# A hold expired when a link and a voter failed during a handoff

- **Found by** a random scenario.
- **Cause.** The handoff completed to voters of which no two reached each other directly.
- **Fix.** [Detours](../detours.md).
- **Test.** `TestHoldSurvivesAFailedLinkAndAnIsolatedVoterDuringAHandoff`, which fails without detours.
- **Limit.** It needs a server that reaches both. With four servers, the departing one is the last such server, and the hold still ends when that exits.
