# operator-208: `status` was clean while every recording store was full

- **Found by** an independent tester (a model), with less free space than `recording_min_free_mb`.
- **Cause.** `ListStoreFaults` read the store's fault, and a full store has none.
- **Fix.** It also reports a full store, so `status` and `ringtalk_store_failed` name it.
- **Test.** `TestStatusNamesAFullRecordingStore`. The tester's script passes.
