# A slow store ended other handsets' holds

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** A `Save` of 4 s in `Close` gave `lease_expired` to another handset of the loop.
- **Cause:** `Close` wrote the bursts, and `Connect` read both stores, on the loop's goroutine.
- **Fix:** A `Handset` does both on the caller's goroutine. `Loop.AddHandset` and `InlineHandset.Abort` belong to the loop
  and still wait there.
- **Test:** `TestStoresAreNotCalledOnSharedLoop`.
- **Cost:** None known.
