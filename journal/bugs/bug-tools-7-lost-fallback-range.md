# tools-7, fallback-3: a lost fallback range broke searches, exports, replays and drains

- **Found by** an independent tester (a model).
- **Symptom.** Once a fallback burst of a lost server had expired, healthy stores counted as unreachable for every group, and no drain ended. Handsets could not replay the bursts of a lost site.
- **Cause.** Retention and access were read from the pinned range, which is never rebuilt. A store had one `verifiedUntil` for all groups, so one unread group held back all.
- **Fix.** A fallback group's answer is computed from its constant definition, after a read of range 0 that shows the server to be connected. For access, a read of the pinned range does too.
  A lookup asks every server if that range has no majority. A store keeps an earlier `verifiedUntil` only for the groups that it could not read, of any range.
- **Tests.** `TestExpiredBurstOfALostFallbackGroupBlocksNoSearchOrDrain`, `TestRangeWithoutAMajorityBlocksNoExpiryInAnother`, `TestCrewReplaysAFallbackBurstAfterItsSiteIsLost`.
- **Cost.** Each lookup in such a group is a broadcast. A search across all groups is still partial while a range of the ring has no majority and expired bursts.
