# segment-1: a truncated segment passed as intact

- **Found by** an independent tester (a model) of the stores, as a lead. Its records counted as copies until a read or the scrub.
- **Cause.** `FindLostAudio` compared the file's length with the sum of its records' audio. A gap, or an append after the truncation, hid the difference.
- **Fix.** The index has each segment's expected length, in the key `z`, which earlier releases ignore.
- **Test.** `TestTruncationIsFoundAlthoughTheSegmentExceedsItsAudio`.
- **Cost.** One read and one write of the index per segment and commit. A truncated segment is verified again after a start, and at each pass after an append.
- **Limit.** A segment that only an earlier release has written has no expected length, and keeps the earlier check. That gives no wrong answer: each read verifies the checksum,
  and the scrub 10 minutes after the upgrade replaces the copy.
