# stores-1: raising a retention on a volume over half full lost bursts

- **Found by** an independent tester (a model) of the stores: 213 of 400 stored bursts got 404, and recording stopped.
- **Cause.** An extension copied the audio to the segment of its new expiry. Without space the record kept its old expiry,
  was hidden, and kept its segment and every later one.
- **Fix.** Audio never moves. The index counts the records that refer to an earlier segment (pins). Each ended segment is
  deleted on its own, or has its unreferenced ranges erased. Moving audio later was rejected, because that needs space too.
- **Tests.** `TestExtensionNeedsNoSpaceAndKeepsNoOtherAudio`, `TestRetainedRecordDoesNotKeepLaterSegments`.
  `TestExtendedBurstOutlivesItsSegment` asserted the move, and now asserts the original file and one pin.
- **Cost.** An index gets format 3 with its first pin, which f440436 refuses. Without hole punching, erased ranges keep their space.
- **Checked later.** The script's variant `next-hour` passes. A copy of it upgraded stores that `f440436` had left stuck (214 of 400 bursts denied): all 400 were
  served at once. New bursts got `disk_full` until the old segment's hour had ended and its unused ranges were erased; four minutes after that they were stored.
