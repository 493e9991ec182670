# stores-3: over 256 missed bursts were reported without end

- **Found by** an independent tester (a model) of the stores: 106,278 events for 322 of 600 missed bursts.
- **Cause.** At its limit, the list of token ranges merged its first two, which were already reported, and queried them again.
- **Fix.** At the limit, a reported range sends its receipt and ends. Unreported ranges are kept up to 4,096, and only adjacent ones are merged.
  A group keeps 16,384 unacknowledged receipts instead of 1,024. Delaying pages until receipts are acknowledged was rejected: full stores would block the notices.
- **Test.** `TestEachOfHundredsOfMissedBurstsIsReportedOnce`.
