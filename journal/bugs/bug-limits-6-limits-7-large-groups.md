# Answers about 40,000 members failed or were stale

- **Found by:** an independent tester (a model).
- **How it showed:** An export wrote `unknown` for known answers and took 1 GB. An order's status said "heard by 0" for 11 s.
- **Cause:** Each burst read every member's record twice, 16 bursts at a time, and a failed read counted as enrolled. A status was reused for 250 µs per member.
- **Fix:** Queries share the records that were read after their burst. Two large ones run at a time, in slices. A failed read sets `may_lack_reports`. A status judges only members with receipts, and is reused for 25 µs per member.
- **Test:** `TestLargeGroupHasAPromptOrderStatusAndCompleteAnswers`, `TestFailedReadOfARecordIsMarked`.
- **Cost:** The records stay in memory for 30 s.
