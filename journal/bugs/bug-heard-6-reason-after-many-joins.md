# `EventBurstMissed` said `offline` for `other_group`

- **Found by:** an earlier session's model test, and the model with faults.
- **How it showed:** After 256 further joins; and after a replica's restart, when `heard` had the wrong reason too.
- **Cause:** The oldest unjoined period was discarded first. A restarted replica states too low an age.
- **Fix:** Periods without a burst are discarded first, and 4,096 others are kept. If only the date places a burst in such a period, the count is a lower bound, and the stored states give the reason.
- **Test:** `TestEventOfAnUnjoinedBurstSaysOtherGroupAfterHundredsOfJoins`; seeds 3 and 15 of `TestAnswersAgreeWithThePlayoutUnderFaults` showed the second cause.
- **Cost:** Up to 100 KiB per group.
