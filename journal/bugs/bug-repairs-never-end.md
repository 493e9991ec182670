# `ringtalk_recording_repairs_pending` did not reach zero, and a server stayed unready

- **Found by** an independent tester (a model) of the stores, as a lead. A new check at the end of each seed showed both in 29 of 800 seeds.
- **Causes.** A report whose partner changed always scheduled a pass. With three copies, each pass changed another copy's partner, without end.
  The second was new with the fix of operator-4: a restarted server gets no notification for the members that it has stored, so it never recognized their boot IDs, and never confirmed their catch-up.
- **Fix.** A changed partner schedules a pass only if the store has receipts that were not sent to it. Stored members are known from the start.
- **Tests.** `verifyRepairsEnd` in every seed (seeds 1 to 1,500 pass), and `TestServersThatRestartTogetherBecomeReady`.
