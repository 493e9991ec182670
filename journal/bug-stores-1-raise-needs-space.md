# stores-1: raising a retention on a volume over half full lost bursts

- **Found by** an independent tester (a model) of the stores: 213 of 400 stored bursts got 404, and recording stopped.
- **Cause.** An extension copied the audio to the segment of its new expiry. Without space the record kept its old expiry,
  was hidden, and kept its segment and every later one.
- **Fix.** Audio never moves. The index counts the records that refer to an earlier segment (pins). Each ended segment is
  deleted on its own, or has its unreferenced ranges erased. Moving audio later was rejected, because that needs space too.
- **Tests.** `TestExtensionNeedsNoSpaceAndKeepsNoOtherAudio`, `TestRetainedRecordDoesNotKeepLaterSegments`.
  `TestExtendedBurstOutlivesItsSegment` asserted the move, and now asserts the original file and one pin.
- **Cost.** An index gets format 3 with its first pin, which f440436 refuses. Without hole punching, erased ranges keep their space.
- **Not run:** a store that f440436 left stuck. By the code, its first expiry pass, about a minute after the start, extends the hidden bursts.
