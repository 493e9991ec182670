# A burst got `disk_full` after the space had been freed

- **Found by** running `TestFullDisksRefuseOnlyNewRecordings` with other seeds: at least 5 of 150 failed.
- **Cause.** A server avoids a store for 3 s after its refusal, and gave the talker a final refusal from that memory alone.
- **Fix.** Before it refuses, it asks the group's replicas again.
- **Test.** `TestBurstIsStoredAsSoonAsTheDisksHaveSpaceAgain`. The other test now passes with seeds 2 to 300.
- **Cost.** While all stores are full, each burst is sent to up to three of them.
