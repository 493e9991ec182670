# A store acknowledged and discarded a large group's receipts

- **Found by:** an independent tester (a model).
- **How it showed:** 2,000 members changed their selection 58 times in an hour. `heard` then said `offline` of handsets that had played the burst.
- **Cause:** All states of a group and hour were one record, and `mergeReport` kept the old record without an error above 8 MiB.
- **Fix:** Reports have parts. A server adds at most 8 KiB to one, and nothing is refused. Reads decode only the receipts that they select.
- **Test:** `TestStoreDiscardsNoReceiptOfALargeReport`, `TestPartsOfAReportAreSeparateRecordsOfOneAnswer`, `TestSizeOfAReportDoesNotGrowWithTheActivityOfItsGroup`.
- **Cost:** Archive format 4, from the first part. Up to six records per group and hour where there was one.
